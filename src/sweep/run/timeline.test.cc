#include "sweep/run/timeline.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

TEST(Timeline, ANightStaysBoundedAndKeepsItsSpikeAndItsSlope) {
  Timeline timeline;
  for (uint64_t tick = 1; tick <= 1'000'000; ++tick) {
    timeline.add_lag(std::chrono::milliseconds(tick == 123 ? 900 : 2), 10);
    // 40 ticks a second. From a third of the way on, each leaves 5 rounds more behind.
    const uint64_t behind = 5 * (tick - std::min<uint64_t>(tick, 333'333));
    timeline.record(
        {.seconds = static_cast<double>(tick) / 40, .due = 1000 * tick, .delivered = 1000 * tick - behind});
  }
  EXPECT_LT(timeline.samples().size(), Timeline::kMaxSamples);
  EXPECT_GE(timeline.samples().size(), Timeline::kMaxSamples / 2);
  EXPECT_EQ(timeline.samples().front().lag_max, std::chrono::milliseconds(900));
  EXPECT_NEAR(timeline.backlog_slope(), 200, 1e-3);
}

}  // namespace
}  // namespace seamgrid
