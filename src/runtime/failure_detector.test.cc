#include "runtime/failure_detector.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

// client/core/cluster_view.test.cc has the probes.
struct FailureDetectorTest : testing::Test {
  FailureDetectorTest() {
    detector.watch(1, now);
    detector.tick(now);
  }
  void listen_for(Duration duration) {
    for (const Time end = now + duration; now < end;) detector.tick(now += 100ms);
  }

  FailureDetector detector;
  Time now = Time() + 1h;
};

TEST_F(FailureDetectorTest, SilenceEndsLivelinessThenPresenceThenLife) {
  EXPECT_FALSE(detector.is_lively(1, now));
  detector.heard(1, now);
  listen_for(300ms);
  EXPECT_TRUE(detector.is_lively(1, now));
  listen_for(700ms);
  EXPECT_FALSE(detector.is_lively(1, now) || detector.is_absent(1, now));
  listen_for(100ms);
  EXPECT_TRUE(detector.is_absent(1, now));
  EXPECT_FALSE(detector.is_dead(1, 1min, now));
  listen_for(59s);
  EXPECT_TRUE(detector.is_dead(1, 1min, now));
  detector.heard(1, now);
  EXPECT_FALSE(detector.is_absent(1, now) || detector.is_dead(1, 1min, now));
}

TEST_F(FailureDetectorTest, TheWatchersOwnPauseIsNobodysSilence) {
  listen_for(30s);
  now += 1h;
  EXPECT_FALSE(detector.is_absent(1, now));
  listen_for(1s);
  EXPECT_FALSE(detector.is_absent(1, now));
  listen_for(28s);
  EXPECT_TRUE(detector.is_absent(1, now));
  EXPECT_FALSE(detector.is_dead(1, 1min, now));
  listen_for(2s);
  EXPECT_TRUE(detector.is_dead(1, 1min, now));
}

TEST_F(FailureDetectorTest, KnowsNothingOfANodeThatItDoesNotWatch) {
  listen_for(1min);
  detector.forget(1);
  EXPECT_FALSE(detector.is_lively(1, now) || detector.is_absent(1, now) || detector.is_dead(1, 1s, now));
}

}  // namespace
}  // namespace seamgrid
