#include "model/dem/scanner.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/error.h"

namespace seamgrid {
namespace {

bool is_word_character(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '_';
}

}  // namespace

Scanner::Scanner(std::string_view text) : at_(text.data()), end_(text.data() + text.size()) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) at_ += kByteOrderMark.size();
}

bool Scanner::next_instruction() {
  while (!next_target()) {
    at_ = std::find_if(at_, end_, ends_line);
    if (at_ == end_) return false;
    take('\r');
    take('\n');
    line_++;
  }
  return true;
}

bool Scanner::take_word(std::string_view wanted) {
  const char* word_end = std::find_if_not(at_, end_, is_word_character);
  if (!std::equal(at_, word_end, wanted.begin(), wanted.end(),
                  [](char a, char b) { return lower(a) == b; })) {
    return false;
  }
  at_ = word_end;
  return true;
}

void Scanner::skip_tag() {
  if (!take('[')) return;
  at_ = std::find_if(at_, end_, [](char c) { return c == ']' || ends_line(c); });
  if (!take(']')) throw Error("a tag's [ is never closed");
}

void Scanner::read_arguments(std::vector<double>& arguments) {
  arguments.clear();
  skip_blanks();
  if (!take('(')) return;
  skip_blanks();
  if (take(')')) return;
  do {
    skip_blanks();
    arguments.push_back(read_real());
    skip_blanks();
  } while (take(','));
  if (!take(')')) throw Error("expected a comma or ) after a number, but found {}", upcoming());
}

double Scanner::read_real() {
  take('+');
  double value = 0;
  const auto [after, status] = std::from_chars(at_, end_, value);
  if (status != std::errc() || !std::isfinite(value)) {
    throw Error("expected a finite number, but found {}", upcoming());
  }
  at_ = after;
  return value;
}

uint64_t Scanner::read_integer() {
  uint64_t value = 0;
  const auto [after, status] = std::from_chars(at_, end_, value);
  const bool is_whole =
      after == end_ || is_blank(*after) || ends_line(*after) || *after == '#' || *after == '{';
  if (status != std::errc() || !is_whole) {
    throw Error("expected a whole number from 0 to 2^64 - 1, but found {}", upcoming());
  }
  at_ = after;
  return value;
}

std::string Scanner::upcoming() const {
  constexpr size_t kMaxShown = 32;
  std::string shown;
  for (const char* c = at_; c != end_ && !is_blank(*c) && !ends_line(*c) && shown.size() < kMaxShown; c++) {
    if (*c == '(' && c != at_) break;
    shown += *c > ' ' && *c <= '~' ? std::string(1, *c) : fmt::format("\\x{:02X}", static_cast<uint8_t>(*c));
  }
  return shown.empty() ? "nothing" : "'" + shown + "'";
}

}  // namespace seamgrid
