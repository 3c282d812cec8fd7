#include "base/log.h"

#include <spdlog/spdlog.h>

namespace {

/// spdlog formats it only if its level is on, and catches what that throws.
struct Unformatted {
  fmt::string_view format;
  fmt::format_args args;
};

}  // namespace

template <>
struct fmt::formatter<Unformatted> : formatter<string_view> {
  static auto format(const Unformatted& line, format_context& context) {
    return fmt::vformat_to(context.out(), line.format, line.args);
  }
};

namespace seamgrid {

void log_line(LogLevel level, fmt::string_view format, fmt::format_args args) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  spdlog::log(kLevels.at(static_cast<size_t>(level)), "{}", Unformatted{format, args});
}

}  // namespace seamgrid
