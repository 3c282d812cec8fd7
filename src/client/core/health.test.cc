#include "client/core/health.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

struct HealthTest : testing::Test {
  HealthTest() {
    for (const NodeId node : {0, 1}) health.heard(node, now);
  }

  /// Ticks as the client does. A node answers each ping after its round trip, unless that is negative.
  void run(Duration duration, Duration round_trip_0, Duration round_trip_1) {
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (const auto& [node, round_trip] :
           {std::pair<NodeId, Duration>{0, round_trip_0}, {1, round_trip_1}}) {
        if (health.take_ping(node, now)) pinged[node] = now;
        if (pinged.contains(node) && round_trip >= 0ms && now >= pinged[node] + round_trip) {
          pinged.erase(node);
          health.heard(node, now);
          health.answered(node, now);
        }
        if (talking) health.heard(node, now);
      }
      const bool was_usable = health.usable(0);
      health.review(now);
      suspicions += was_usable && !health.usable(0);
    }
  }

  static constexpr Duration kSilent = -1ms;
  Health health;
  Time now = Time() + 1h;
  std::map<NodeId, Time> pinged;
  bool talking = false;  ///< Other frames keep coming from both nodes.
  int suspicions = 0;
};

TEST_F(HealthTest, SuspectsAPausedNodeQuicklyAndForgivesItAtOnce) {
  run(15ms, kSilent, 0ms);
  EXPECT_FALSE(health.usable(0));
  EXPECT_TRUE(health.usable(1));
  run(1ms, 0ms, 0ms);
  EXPECT_TRUE(health.usable(0));
  EXPECT_FALSE(health.trusted(0, now));
  run(2s, 0ms, 0ms);
  EXPECT_TRUE(health.trusted(0, now));
}

TEST_F(HealthTest, SilenceAllRoundAccusesNobody) {
  run(5s, kSilent, kSilent);
  EXPECT_EQ(suspicions, 0);
}

TEST_F(HealthTest, ANodeThatKeepsStallingIsSuspectedTwiceASecond) {
  for (int stall = 0; stall < 100; stall++) {
    run(50ms, kSilent, 0ms);
    run(50ms, 0ms, 0ms);
  }
  EXPECT_GE(suspicions, 15);
  EXPECT_LE(suspicions, 25);
  run(300ms, kSilent, 0ms);
  EXPECT_FALSE(health.usable(0));
}

TEST_F(HealthTest, PutsUpWithShortHiccupsWhileTheyLast) {
  for (int stall = 0; stall < 100; stall++) {
    run(20ms, kSilent, 0ms);
    run(80ms, 0ms, 0ms);
  }
  EXPECT_EQ(suspicions, 1);
  run(10s, 0ms, 0ms);
  run(15ms, kSilent, 0ms);
  EXPECT_EQ(suspicions, 2);
}

TEST_F(HealthTest, LearnsALongRoundTrip) {
  run(5s, 40ms, 1ms);
  suspicions = 0;
  run(5s, 40ms, 1ms);
  EXPECT_EQ(suspicions, 0);
}

TEST_F(HealthTest, ANodeThatTalksButAnswersLateLagsUntilItIsQuickAgain) {
  talking = true;
  run(1s, 2ms, 2ms);
  EXPECT_TRUE(health.trusted(0, now));
  run(25ms, 100ms, 2ms);
  for (int answer = 0; answer < 500; answer++) {
    ASSERT_FALSE(health.prompt(0));
    run(1ms, 100ms, 2ms);
  }
  EXPECT_TRUE(health.usable(0));
  EXPECT_TRUE(health.prompt(1));
  run(10ms, 2ms, 2ms);
  EXPECT_TRUE(health.prompt(0));
  EXPECT_FALSE(health.trusted(0, now));
}

TEST_F(HealthTest, OnlyAReplicaThatAQuorumNeedsGetsADetourAndItOutlastsTheLag) {
  talking = true;
  run(1s, 2ms, 2ms);
  run(25ms, 100ms, 2ms);
  run(100ms, 2ms, 2ms);
  const roundlog::Placement needs_it{.replicas = {0, 1, 2}};
  Detours detours = health.detours(now);
  EXPECT_EQ(detours.via(0, 7, needs_it), 1);
  EXPECT_FALSE(detours.via(1, 7, needs_it));
  detours.quick.push_back(2);
  EXPECT_FALSE(detours.via(0, 7, needs_it));
  run(300ms, 2ms, 2ms);
  EXPECT_FALSE(health.detours(now).via(0, 7, needs_it));
}

TEST_F(HealthTest, NobodyLagsWhenAllAreSlow) {
  talking = true;
  run(1s, 2ms, 2ms);
  run(1s, 100ms, 100ms);
  run(5s, 100ms, 70ms);
  EXPECT_TRUE(health.trusted(0, now));
  EXPECT_TRUE(health.trusted(1, now));
}

TEST_F(HealthTest, APauseOfTheClientMakesNobodyLag) {
  talking = true;
  for (int pause = 0; pause < 10; pause++) {
    run(23ms, 3ms, 1ms);
    now += 50ms;
  }
  run(10ms, 3ms, 1ms);
  EXPECT_TRUE(health.trusted(0, now));
}

TEST_F(HealthTest, ANodeWhoseStreamsWereLateGetsNoOthersForAWhile) {
  health.set_late_streams({{0, 1}}, now);
  health.set_late_streams({}, now + 100ms);
  EXPECT_TRUE(health.prompt(0));
  EXPECT_FALSE(health.trusted(0, now + 1s));
  EXPECT_TRUE(health.trusted(1, now + 1s));
  EXPECT_TRUE(health.trusted(0, now + 5s));
}

TEST_F(HealthTest, RepeatedBlameLastsLonger) {
  health.blame(0, now);
  EXPECT_TRUE(health.trusted(0, now + 1s));
  health.blame(0, now + 1s);
  EXPECT_FALSE(health.trusted(0, now + 2s));
  EXPECT_TRUE(health.trusted(0, now + 3s));
}

}  // namespace
}  // namespace seamgrid
