#include "client/patience.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time() + 1h;

TEST(Patience, AfterATimeoutOnlyAStreamThatHasSavedMeanwhileIsWaitedFor) {
  Patience patience;
  EXPECT_EQ(patience.deadline(kStart, kStart, {}), kStart + 10s);
  patience.on_timeout(kStart + 10s);
  EXPECT_EQ(patience.deadline(kStart + 10s, kStart, kStart - 1s), kStart + 10s);
  patience.on_timeout(kStart + 10s);
  EXPECT_EQ(patience.deadline(kStart + 10s, kStart, kStart + 7s), kStart + 17s);
  EXPECT_EQ(patience.deadline(kStart + 11s, kStart + 11s, {}), kStart + 11500ms);
  EXPECT_EQ(patience.deadline(kStart + 13s, kStart, {}), kStart + 23s);
}

TEST(Patience, AfterAnInterruptTheSharedHalfSecondStartsWithTheFirstWait) {
  Patience patience;
  patience.on_interrupt(kStart);
  EXPECT_EQ(patience.deadline(kStart + 1s, {}, kStart), kStart + 1500ms);
  patience.on_timeout(kStart + 1500ms);
  EXPECT_EQ(patience.deadline(kStart + 1500ms, {}, kStart), kStart + 1500ms);
  EXPECT_EQ(patience.deadline(kStart + 1500ms, {}, kStart + 1200ms), kStart + 11200ms);
}

}  // namespace
}  // namespace seamgrid
