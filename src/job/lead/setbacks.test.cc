#include "job/lead/setbacks.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{100h};

TEST(Setbacks, FailuresInARowLastUntilTheyStop) {
  Setbacks setbacks;
  EXPECT_FALSE(setbacks.are_lasting(kStart));
  setbacks.on_failure(kStart, kStart + 30s);
  EXPECT_FALSE(setbacks.are_lasting(kStart + 30s));
  setbacks.on_failure(kStart + 31s, kStart + 61s);
  EXPECT_TRUE(setbacks.are_lasting(kStart + 62s));
  EXPECT_FALSE(setbacks.are_lasting(kStart + 80s));
}

TEST(Setbacks, FailuresNowAndThenAreNone) {
  Setbacks setbacks;
  for (Time now = kStart; now < kStart + 100s; now += 5s) {
    setbacks.on_failure(now, now);
    EXPECT_FALSE(setbacks.are_lasting(now));
  }
}

}  // namespace
}  // namespace seamgrid
