#include "client/core/route.h"

#include <gmock/gmock.h>

#include <random>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Kind = Route::Step::Kind;

constexpr Windowing kWindows{.core = 10, .buffer = 2};

Position at(Round round) { return {round, 0, round}; }
Extent segment(Round first) { return {.first = at(first), .rounds = kWindows.core}; }

struct RouteTest : testing::Test {
  RouteTest() {
    for (const NodeId node : {0, 1, 2}) health.heard(node, now);
    route.review(health, now);
    first = route.take_steps().at(0);
  }

  void pause(NodeId node) {
    health.take_ping(node, now += 10ms);
    health.heard((node + 1) % 3, now += 300ms);
    health.review(now);
  }
  void lag(NodeId slow) {
    health.take_ping(slow, now += 10ms);
    now += 20ms;
    for (const NodeId node : {0, 1, 2}) {
      health.take_ping(node, now);
      health.heard(node, now);
      if (node != slow) health.answered(node, now);
    }
    health.review(now);
  }
  std::vector<Route::Step> review() {
    route.review(health, now);
    return route.take_steps();
  }
  bool deliver(const Route::Step& by, Round round) {
    return route.on_corrections(by.node, by.subscription, segment(round), health, now);
  }
  static Route::Step cancel(const Route::Step& step) { return {Kind::kCancel, step.node, step.subscription}; }

  Health health;
  Time now = Time() + 1h;
  Route route{{.id = 7, .replicas = {1, 0, 2}}, kWindows, {}};
  Route::Step first{};
};

TEST_F(RouteTest, StaysWithThePreferredReplicaWhileNothingIsDue) {
  EXPECT_EQ(first.node, 1);
  route.on_saved(0, at(11), now);
  now += 1min;
  EXPECT_THAT(review(), IsEmpty());
}

TEST_F(RouteTest, LeavesALostNodeAtOnce) {
  health.lost(1, now);
  route.on_lost(1);
  const Route::Step second = review().at(0);
  EXPECT_NE(second.node, 1);
  EXPECT_FALSE(deliver(first, 0));
  EXPECT_TRUE(deliver(second, 0));
  EXPECT_EQ(route.next(), at(10));
}

TEST_F(RouteTest, TheFirstToDeliverWinsAHedge) {
  pause(1);
  const Route::Step hedge = review().at(0);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(hedge, 0));
  EXPECT_THAT(route.take_steps(), ElementsAre(cancel(first)));
  EXPECT_FALSE(deliver(first, 0));
}

TEST_F(RouteTest, LeavesALaggingNodeEvenIfItWinsTheRace) {
  lag(1);
  EXPECT_EQ(review().at(0).kind, Kind::kSubscribe);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(first, 0));
  const Route::Step moved = route.take_steps().back();
  EXPECT_THAT(route.subscribed(), ElementsAre(testing::Ne(1)));
  EXPECT_TRUE(deliver(moved, 10));
}

TEST_F(RouteTest, KeepsALaggingNodeIfTheOthersLackRounds) {
  lag(1);
  for (const NodeId node : {0, 2}) route.on_lost(node);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(first, 0));
  EXPECT_THAT(route.take_steps(), IsEmpty());
}

TEST_F(RouteTest, LeavesANodeThatLacksTheRoundsThoughAllAreBusy) {
  health.set_late_streams({{0, 9}, {1, 9}, {2, 9}}, now);
  for (const NodeId node : {0, 2}) route.on_saved(node, at(12), now);
  route.on_saved(1, at(11), now);
  now += Route::kLeastTimeout;
  EXPECT_EQ(review().at(0).kind, Kind::kSubscribe);
}

TEST_F(RouteTest, CancelsAHedgeWhenThePausedNodeWakes) {
  pause(1);
  const Route::Step hedge = review().at(0);
  health.heard(1, now);
  EXPECT_THAT(review(), ElementsAre(cancel(hedge)));
}

TEST_F(RouteTest, HedgesANodeThatAnswersButDeliversNothing) {
  route.on_saved(0, at(12), now);
  now += Route::kLeastTimeout;
  const Route::Step hedge = review().at(0);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(hedge, 0));
  EXPECT_FALSE(health.trusted(1, now));
}

TEST_F(RouteTest, LeavesANodeThatFallsBehindForOneThatIsCurrent) {
  EXPECT_TRUE(deliver(first, 0));
  route.on_asked();
  route.on_saved(0, at(5), now);
  route.on_saved(2, at(1000), now);
  now += Route::kLeastTimeout;
  EXPECT_TRUE(deliver(first, 10));
  EXPECT_THAT(review(), ElementsAre(cancel(first), Route::Step{Kind::kSubscribe, 2, 2}));
}

TEST_F(RouteTest, AMoveForBalanceWaitsForADelivery) {
  route.move_soon(2);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(first, 0));
  EXPECT_THAT(route.take_steps(), ElementsAre(cancel(first), Route::Step{Kind::kSubscribe, 2, 2}));
}

TEST_F(RouteTest, AFullConsumerBlamesNobody) {
  route.on_saved(0, at(1000), now);
  route.on_full();
  now += 1min;
  EXPECT_THAT(review(), IsEmpty());
}

TEST_F(RouteTest, StaysPutWhenEveryNodeIsOverloadedUnlessItIsStuck) {
  health.set_late_streams({{0, 30}, {1, 50}, {2, 40}}, now);
  route.on_saved(0, at(1'000'000), now);
  for (Round round = 0; round < 1000; round += 10) {
    now += 500ms;
    ASSERT_THAT(review(), IsEmpty());
    ASSERT_TRUE(deliver(first, round));
  }
  now += Route::kStuck;
  EXPECT_EQ(review().at(0).kind, Kind::kSubscribe);
}

// Nodes deliver from where they were asked to, late, and long after being cancelled.
TEST_F(RouteTest, AcceptsEachRoundOnceWhateverHappens) {
  std::mt19937 random(1);
  std::vector<std::pair<Route::Step, Round>> served{{first, 0}};
  Round received = 0;
  for (int event = 0; event < 100'000; event++, now += 5ms) {
    const NodeId node = random() % 3;
    auto& [step, round] = served[served.size() - 1 - random() % std::min<size_t>(served.size(), 4)];
    switch (random() % 16) {
      case 0:
        pause(node);
        break;
      case 1:
        health.lost(node, now);
        route.on_lost(node);
        break;
      case 2:
        route.on_declined(step.node, step.subscription, now);
        break;
      case 3:
        route.on_saved(node, at(received + 100), now);
        break;
      case 4:
        for (const NodeId other : route.alternatives(health, now)) route.move_soon(other);
        break;
      default:
        health.heard(step.node, now);
        health.heard(node, now);
        if (deliver(step, std::exchange(round, round + 10))) {
          ASSERT_EQ(round, received += 10);
        }
    }
    for (const Route::Step& next : review()) {
      if (next.kind == Kind::kSubscribe) served.emplace_back(next, route.next().round);
    }
  }
  EXPECT_GT(received, 50'000);
  EXPECT_GT(served.size(), 1000);
}

}  // namespace
}  // namespace seamgrid
