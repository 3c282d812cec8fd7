#include "client/core/cluster_view.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

struct ClusterViewTest : testing::Test {
  ClusterViewTest() {
    for (const NodeId node : {0, 1}) view.heard(node, now);
  }

  /// Ticks as the client does. A node answers each ping after its round trip, unless that is negative.
  void run(Duration duration, Duration round_trip_0, Duration round_trip_1) {
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (const auto& [node, round_trip] :
           {std::pair<NodeId, Duration>{0, round_trip_0}, {1, round_trip_1}}) {
        if (view.take_ping(node, now)) pinged[node] = now;
        if (pinged.contains(node) && round_trip >= 0ms && now >= pinged[node] + round_trip) {
          pinged.erase(node);
          view.heard(node, now);
          view.on_ping(node, {}, now);
        }
        if (talking) view.heard(node, now);
      }
      const bool was_prompt = view.prompt(0);
      view.review(now);
      suspicions += was_prompt && !view.prompt(0);
    }
  }

  static constexpr Duration kSilent = -1ms;
  ClusterView view{1};
  Time now = Time() + 1h;
  std::map<NodeId, Time> pinged;
  bool talking = false;  ///< Other frames keep coming from both nodes.
  int suspicions = 0;
};

TEST_F(ClusterViewTest, SuspectsAPausedNodeQuicklyAndForgivesItAtItsNextQuickAnswer) {
  run(15ms, kSilent, 0ms);
  EXPECT_FALSE(view.prompt(0));
  EXPECT_TRUE(view.prompt(1));
  run(5ms, 0ms, 0ms);
  EXPECT_TRUE(view.prompt(0));
  EXPECT_FALSE(view.trusted(0, now));
  run(2s, 0ms, 0ms);
  EXPECT_TRUE(view.trusted(0, now));
}

TEST_F(ClusterViewTest, SilenceAllRoundAccusesNobodyUntilAllAreAbsent) {
  run(1s, kSilent, kSilent);
  EXPECT_EQ(suspicions, 0);
  run(10ms, kSilent, kSilent);
  EXPECT_TRUE(view.is_down(0, now) && view.is_down(1, now));
}

TEST_F(ClusterViewTest, ANodeThatKeepsStallingIsSuspectedTwiceASecond) {
  for (int stall = 0; stall < 100; stall++) {
    run(50ms, kSilent, 0ms);
    run(50ms, 0ms, 0ms);
  }
  EXPECT_GE(suspicions, 15);
  EXPECT_LE(suspicions, 25);
  run(420ms, kSilent, 0ms);
  EXPECT_FALSE(view.prompt(0));
}

TEST_F(ClusterViewTest, PutsUpWithShortHiccupsWhileTheyLast) {
  for (int stall = 0; stall < 100; stall++) {
    run(20ms, kSilent, 0ms);
    run(80ms, 0ms, 0ms);
  }
  EXPECT_EQ(suspicions, 1);
  run(10s, 0ms, 0ms);
  run(15ms, kSilent, 0ms);
  EXPECT_EQ(suspicions, 2);
}

TEST_F(ClusterViewTest, ANodeThatIsFarAwayStaysALastResort) {
  run(5s, 40ms, 1ms);
  EXPECT_EQ(suspicions, 1);
  EXPECT_FALSE(view.is_down(0, now));
}

TEST_F(ClusterViewTest, ANodeThatTalksButAnswersLateLagsUntilItIsQuickAgain) {
  talking = true;
  run(1s, 2ms, 2ms);
  EXPECT_TRUE(view.trusted(0, now));
  run(25ms, 100ms, 2ms);
  for (int answer = 0; answer < 500; answer++) {
    ASSERT_FALSE(view.prompt(0));
    run(1ms, 100ms, 2ms);
  }
  EXPECT_FALSE(view.is_down(0, now));
  EXPECT_TRUE(view.prompt(1));
  run(10ms, 2ms, 2ms);
  EXPECT_TRUE(view.prompt(0));
  EXPECT_FALSE(view.trusted(0, now));
}

TEST_F(ClusterViewTest, OnlyAReplicaThatAQuorumNeedsIsRelayedToAndItOutlastsTheLag) {
  talking = true;
  run(1s, 2ms, 2ms);
  run(25ms, 100ms, 2ms);
  view.on_trial_answered(0, view.take_trial(0, now).value(), now + 4ms);
  run(20ms, 100ms, 2ms);
  run(100ms, 2ms, 2ms);
  EXPECT_TRUE(view.is_relay_quicker(0));
  const roundlog::Placement needs_it{.replicas = {0, 1, 2}};
  EXPECT_EQ(view.relay_for(0, 7, needs_it), 1);
  EXPECT_FALSE(view.relay_for(1, 7, needs_it));
  view.heard(2, now);
  EXPECT_FALSE(view.relay_for(0, 7, needs_it));
  view.lost(2, now);
  run(300ms, 2ms, 2ms);
  EXPECT_FALSE(view.relay_for(0, 7, needs_it));
}

TEST_F(ClusterViewTest, ALastingLagIsRelayedThoughTheOtherLinksAreSlowToo) {
  talking = true;
  const roundlog::Placement needs_it{.replicas = {0, 1, 2}};
  run(1s, 20ms, 20ms);
  run(routing::kLongestDrain, 1s, 20ms);
  EXPECT_FALSE(view.relay_for(0, 7, needs_it));
  run(routing::kLongestExcuse, 1s, 20ms);
  ASSERT_EQ(view.relay_for(0, 7, needs_it), 1);
  view.on_trial_answered(0, view.take_trial(0, now).value(), now + 25ms);
  run(100ms, 2s, 20ms);
  EXPECT_TRUE(view.is_relay_quicker(0));
}

TEST_F(ClusterViewTest, ANodeThatIsLateByAnyWayIsNotRelayedTo) {
  run(1s, 2ms, 2ms);
  run(50ms, kSilent, 2ms);
  const uint16_t first = view.take_trial(0, now).value();
  run(100ms, kSilent, 2ms);
  EXPECT_FALSE(view.take_trial(0, now));
  run(1ms, 0ms, 2ms);
  ASSERT_TRUE(view.take_trial(0, now));
  view.on_trial_answered(0, first, now);
  run(100ms, kSilent, 2ms);
  EXPECT_FALSE(view.prompt(0));
  EXPECT_FALSE(view.is_relay_quicker(0));
}

TEST_F(ClusterViewTest, NobodyLagsWhenAllAreSlow) {
  talking = true;
  run(1s, 2ms, 2ms);
  run(1s, 100ms, 100ms);
  run(5s, 100ms, 70ms);
  EXPECT_TRUE(view.trusted(0, now));
  EXPECT_TRUE(view.trusted(1, now));
}

TEST_F(ClusterViewTest, APauseOfTheClientMakesNobodyLag) {
  talking = true;
  for (int pause = 0; pause < 10; pause++) {
    run(23ms, 3ms, 1ms);
    now += 50ms;
  }
  run(10ms, 3ms, 1ms);
  EXPECT_TRUE(view.trusted(0, now));
}

TEST_F(ClusterViewTest, AllStreamsCanHedgeAtOnceAndThenAFifthEachSecond) {
  view.set_streams(100);
  const auto take_all = [&] {
    int hedges = 0;
    while (view.take_hedge(0, now)) hedges++;
    return hedges;
  };
  EXPECT_NEAR(take_all(), 100, 1);
  now += 1s;
  EXPECT_NEAR(take_all(), 20, 1);
}

TEST_F(ClusterViewTest, RepeatedBlameLastsLonger) {
  view.blame(0, now);
  EXPECT_TRUE(view.trusted(0, now + 1s));
  view.blame(0, now + 1s);
  EXPECT_FALSE(view.trusted(0, now + 2s));
  EXPECT_TRUE(view.trusted(0, now + 3s));
}

}  // namespace
}  // namespace seamgrid
