#include "job/streams/run_clocks.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr RunTag kRun = 1;
constexpr Time kStart{100h};
constexpr int64_t kStartMs = 1'800'000'000'000;

/// One generator of three, whose run started at `kStart`.
class RunClock : public testing::Test {
 protected:
  void poll(Duration age, Duration wall_error, RunState state = RunState::kRunning) {
    const JobCatalog catalog{
        .members = {{0, {}}, {1, {}}, {2, {}}},
        .jobs = {{"job", {.runs = {{.tag = kRun, .state = state, .started_ms = kStartMs}}}}},
        .stream_counts = {{kRun, 0}}};
    clocks_.follow(catalog, true, kStartMs + (age + wall_error) / 1ms, kStart + age);
  }
  void hear(NodeId node, Duration age, Duration error, bool is_sure) {
    clocks_.on_answer(node, {{kRun, {to_seconds(age + error), is_sure}}}, kStart + age);
  }

  RunClocks clocks_;
};

TEST_F(RunClock, IsNotMovedByTheWallClockOnceItsStartWasSeen) {
  poll(-1100ms, 0s, RunState::kOpening);
  poll(-1s, 0s);
  poll(10s, -1h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart);
  EXPECT_FALSE(clocks_.ask_every());
}

TEST_F(RunClock, ThatNobodySawStartIsNotPutOffByWallClocksThatAreBehind) {
  poll(10s, -24h);
  hear(1, 10s, -24h, false);
  poll(10100ms, -24h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart + 11s);
  poll(100s, -24h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart + 11s);
}

TEST_F(RunClock, StartsWhenItIsSeenToWhateverTheWallClockSays) {
  poll(-100ms, -1h, RunState::kOpening);
  poll(0s, -1h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart);
}

TEST_F(RunClock, ThatWasSeenToStartLateIsSetByAGeneratorThatIsSure) {
  poll(60s, 0s, RunState::kOpening);
  poll(60100ms, 0s);
  EXPECT_FALSE(clocks_.ages(kStart + 61s).at(kRun).is_sure);
  hear(1, 61s, 0s, true);
  EXPECT_EQ(clocks_.start_of(kRun), kStart);
}

TEST_F(RunClock, ThatWasSeenToStartLateIsSetByTheLeadsCount) {
  poll(60s, 0s, RunState::kOpening);
  poll(60100ms, 0s);
  clocks_.on_least_age(kRun, 60, kStart + 61s);
  poll(62s, 0s);
  EXPECT_EQ(clocks_.start_of(kRun), kStart);
}

TEST_F(RunClock, GoesOnFromItsSavedAgeIfAllWallClocksAreBehind) {
  poll(1h, -24h);
  clocks_.on_least_age(kRun, 600, kStart + 1h);
  for (const NodeId node : {1, 2}) hear(node, 1h, -24h, false);
  poll(1h + 1s, -24h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart + 50min);
}

TEST_F(RunClock, IsTakenFromAGeneratorThatIsSure) {
  poll(10s, 1h);
  EXPECT_FALSE(clocks_.start_of(kRun));
  hear(1, 10s, 0s, true);
  poll(11s, 1h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart);
}

TEST_F(RunClock, GoesByMostWallClocksAfterAPowerLoss) {
  poll(10s, -1h);
  hear(1, 10s, 0s, false);
  poll(11s, -1h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart + 11s) << "of two, the one that ends no run";
  hear(2, 11s, 0s, false);
  poll(12s, -1h);
  EXPECT_EQ(clocks_.start_of(kRun), kStart);
}

TEST_F(RunClock, GoesByTheLaterOfTwoWallClocksThatBothPutItsStartInThePast) {
  poll(1h, -10min);
  hear(1, 1h, 0s, false);
  poll(1h + 1s, -10min);
  EXPECT_EQ(clocks_.start_of(kRun), kStart + 10min);
}

}  // namespace
}  // namespace seamgrid
