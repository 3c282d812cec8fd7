#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace seamgrid {

/// Reads the words and numbers of a detector error model. Its methods throw `Error`, without the line.
class Scanner {
 public:
  explicit Scanner(std::string_view text);

  size_t line() const { return line_; }

  /// Skips blank lines and comments. False at the end of the text.
  bool next_instruction();
  /// Skips blanks. False at a comment or the end of the line.
  bool next_target() {
    skip_blanks();
    return at_ != end_ && !ends_line(*at_) && *at_ != '#';
  }
  /// Takes the next character if it is `wanted`, which is in lower case, in either case.
  bool take(char wanted) {
    if (at_ == end_ || lower(*at_) != wanted) return false;
    at_++;
    return true;
  }
  /// Takes the next word if it is `wanted`, which is in lower case, in any case.
  bool take_word(std::string_view wanted);
  void skip_tag();
  /// Replaces `arguments` with the numbers in parentheses, if there are any.
  void read_arguments(std::vector<double>& arguments);
  uint64_t read_integer();

  /// The word or target that comes next, fit to print.
  std::string upcoming() const;

 private:
  static char lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; }
  static bool is_blank(char c) { return c == ' ' || c == '\t'; }
  static bool ends_line(char c) { return c == '\n' || c == '\r'; }
  void skip_blanks() {
    while (at_ != end_ && is_blank(*at_)) at_++;
  }
  double read_real();

  const char* at_;
  const char* end_;
  size_t line_ = 1;
};

}  // namespace seamgrid
