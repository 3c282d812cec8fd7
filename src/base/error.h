#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string_view>
#include <utility>

namespace seamgrid {

/// Bad input or a failed operation. The message says what came, what was expected and what to do.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

/// No answer came, so whatever was asked may or may not have been done.
class Unavailable : public Error {
 public:
  using Error::Error;
};

/// Throws "`action`: " followed by the text of `errno`.
[[noreturn]] void throw_errno(std::string_view action);

[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace seamgrid

/// Stops the process if one of our own invariants is broken, in release builds too. Never for input.
#define SG_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::seamgrid::invariant_broken(#condition, __FILE__, __LINE__))
