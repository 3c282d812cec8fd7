#include "client/turn_period.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

TEST(TurnPeriod, GathersACrowdsBatchesButNotThoseOfALoneOrIdleClient) {
  EXPECT_EQ(turn_period(3000, 3, 1), Duration());
  EXPECT_EQ(turn_period(100, 3, 1000), Duration());
  EXPECT_EQ(turn_period(4000, 5, 40), 1ms);
  EXPECT_GT(turn_period(4000, 5, 1000), 1ms);
  EXPECT_EQ(turn_period(1e6, 5, 100), TurnClock::kLongestPeriod);
}

}  // namespace
}  // namespace seamgrid
