#include "runtime/turn_clock.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

TEST(TurnClock, RunsOnlyWhileBatchesComeQuickly) {
  TurnClock clock(16'000);
  Time now;
  const auto period_at = [&](int batches_per_second) {
    for (int batch = 0; batch < batches_per_second; batch++) clock.count_batch();
    clock.note_other_stream(now);
    return clock.period(now += 1s);
  };
  EXPECT_EQ(period_at(1000), 0ms);
  EXPECT_EQ(period_at(16'000), 1ms);
  EXPECT_EQ(period_at(500'000), TurnClock::kLongestPeriod);
  EXPECT_EQ(period_at(0), 0ms);
  clock.hurry(now);
  EXPECT_EQ(period_at(16'000), 0ms);
  EXPECT_EQ(period_at(16'000), 0ms);
  EXPECT_EQ(period_at(16'000), 1ms);
}

TEST(TurnClock, JobsAloneHaveOnePeriod) {
  TurnClock clock(16'000);
  Time now;
  const auto period_at = [&](int batches_per_second) {
    for (int batch = 0; batch < batches_per_second; batch++) clock.count_batch();
    return clock.period(now += 2s);
  };
  EXPECT_EQ(period_at(2 * 1000), 0ms);
  EXPECT_EQ(period_at(2 * 4000), TurnClock::kPeriodForJobs);
  EXPECT_EQ(period_at(2 * 500'000), TurnClock::kPeriodForJobs);
  clock.note_other_stream(now);
  EXPECT_EQ(period_at(2 * 32'000), 2ms);
  EXPECT_EQ(period_at(2 * 32'000), TurnClock::kPeriodForJobs);
  clock.hurry(now);
  EXPECT_EQ(period_at(2 * 16'000), 0ms);
}

TEST(TurnClock, SlowStreamsShareTurnsOnlyIfThereAreEnoughBatches) {
  const auto period = [](int batches, size_t streams) {
    TurnClock clock(16'000);
    for (int batch = 0; batch < batches; batch++) clock.count_batch();
    clock.note_other_stream({});
    return clock.period(Time(1s), streams);
  };
  EXPECT_EQ(period(2000, 2000), 2ms);
  EXPECT_EQ(period(2000, 20), 0ms);
  EXPECT_EQ(period(500, 2000), 0ms);
  EXPECT_EQ(period(0, 2000), 0ms);
}

}  // namespace
}  // namespace seamgrid
