#include "base/stall_log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

TEST(StallLog, NamesOnlySlowWorkAndItsSlowSteps) {
  const auto logged = [](Duration longest, Duration late) {
    std::ostringstream out;
    const auto usual = spdlog::default_logger();
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_st>(out)));
    StallLog stalls(longest);
    stalls.begin(Clock::now() - late);
    stalls.step("adding");
    stalls.end("a sum");
    spdlog::set_default_logger(usual);
    return out.str();
  };
  EXPECT_THAT(logged(1h, 2h),
              testing::ContainsRegex("stall: a sum of .* took 72[0-9.]* ms, waking 72[0-9.]*; ran"));
  EXPECT_EQ(logged(1h, 1s), "");
  EXPECT_EQ(logged(0h, 2h), "");
}

}  // namespace
}  // namespace seamgrid
