#pragma once

#include <optional>
#include <string>

namespace seamgrid {

/// An HTTP request's first line and headers.
class HttpHead {
 public:
  static constexpr size_t kMostBytes = size_t{64} << 10;
  static constexpr const char* kEnd = "\r\n\r\n";

  /// `text` ends with `kEnd`.
  explicit HttpHead(std::string text) : text_(std::move(text)) {}

  std::string method() const { return text_.substr(0, text_.find(' ')); }
  /// Without its query.
  std::string path() const;
  /// The first of that name, which is in lower case. So is the result.
  std::optional<std::string> header(std::string_view name) const;

  /// A web site can point its own name at loopback, and so have a browser ask for it.
  bool names_loopback() const;
  /// Whether a browser may have sent it. A page can change `User-Agent` only towards its own site, whose name
  /// is then the `Host`, or after a first request that has an `Origin`.
  bool may_be_a_web_pages() const;

 private:
  std::string text_;
};

}  // namespace seamgrid
