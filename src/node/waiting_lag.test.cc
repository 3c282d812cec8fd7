#include "node/waiting_lag.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// A shot of one round is saved every 100 ms, and the consumer reports just then.
struct WaitingLagTest : testing::Test {
  Duration after_report(uint64_t delivered) {
    ++saved;
    lag.on_waiting({}, {delivered, delivered, 0}, {saved, saved, 0}, Time() + saved * 100ms);
    return lag.least();
  }

  uint64_t saved = 0;
  WaitingLag lag;
};

TEST_F(WaitingLagTest, IsNothingForAConsumerThatKeepsUp) {
  for (int i = 0; i < 10; ++i) EXPECT_EQ(after_report(saved), 0s);
}

TEST_F(WaitingLagTest, GrowsWhileNoCorrectionComes) {
  for (int i = 0; i < 10; ++i) EXPECT_EQ(after_report(0), i * 100ms);
}

TEST_F(WaitingLagTest, StaysWithASteadyBacklogAndGoesWithIt) {
  while (saved < 20) after_report(0);
  for (int i = 0; i < 100; ++i) EXPECT_EQ(after_report(saved - 19), 1900ms);
  after_report(saved);
  EXPECT_EQ(after_report(saved), 0s);
}

}  // namespace
}  // namespace seamgrid
