#include "control/http_head.h"

#include <algorithm>

#include "control/cluster_file.h"

namespace seamgrid {

std::string HttpHead::path() const {
  const size_t start = text_.find(' ') + 1;
  return text_.substr(start, text_.find_first_of("? \r", start) - start);
}

std::optional<std::string> HttpHead::header(std::string_view name) const {
  std::string text = text_;
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
  const std::string opening = "\r\n" + std::string(name) + ":";
  const size_t line = text.find(opening);
  if (line == std::string::npos) return std::nullopt;
  const size_t start = text.find_first_not_of(" \t", line + opening.size());
  const std::string value = text.substr(start, text.find('\r', start) - start);
  return value.substr(0, value.find_last_not_of(" \t") + 1);
}

bool HttpHead::names_loopback() const {
  const std::string host = header("host").value_or("");
  if (host.starts_with('[')) return is_loopback(host.substr(1, host.find(']') - 1));
  return is_loopback(host.substr(0, host.find(':')));
}

bool HttpHead::may_be_a_web_pages() const {
  return header("origin") || header("user-agent").value_or("").starts_with("mozilla/") ||
         (header("host") && !names_loopback());
}

}  // namespace seamgrid
