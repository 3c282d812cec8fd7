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
    for (const NodeId node : {0, 1, 2}) view.heard(node, now);
    route.review(now);
    first = route.take_steps().at(0);
  }

  /// The others answer a later ping than the one that it owes.
  void overtake(NodeId slow, bool talks) {
    view.take_ping(slow, now += 10ms);
    now += 50ms;
    for (const NodeId node : {0, 1, 2}) {
      if (node == slow && !talks) continue;
      view.heard(node, now);
      if (node != slow) answer(node);
    }
    view.review(now);
  }
  void pause(NodeId node) { overtake(node, false); }
  void lag(NodeId node) { overtake(node, true); }
  void answer(NodeId node, std::optional<wire::Load> load = {}) {
    view.take_ping(node, now);
    view.heard(node, now);
    view.on_ping(node, {.load = load}, now);
  }
  void overload_all() {
    for (const NodeId node : {0, 1, 2})
      answer(node, wire::Load{.busy = 1, .queue_s = 0.05, .work_per_s = 1e6});
  }
  std::vector<Route::Step> review() {
    route.review(now);
    return route.take_steps();
  }
  bool deliver(const Route::Step& by, Round round) {
    return route.on_corrections(by.node, by.subscription, segment(round), now);
  }
  static Route::Step cancel(const Route::Step& step) { return {Kind::kCancel, step.node, step.subscription}; }

  ClusterView view{1};
  Time now = Time() + 1h;
  Route route{view, {.id = 7, .replicas = {1, 0, 2}}, kWindows, {}};
  Route::Step first{};
};

TEST_F(RouteTest, StaysWithThePreferredReplicaWhileNothingIsDue) {
  EXPECT_EQ(first.node, 1);
  route.on_saved(0, at(11), now);
  now += 1min;
  EXPECT_THAT(review(), IsEmpty());
}

TEST_F(RouteTest, LeavesALostNodeAtOnce) {
  view.lost(1, now);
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

TEST_F(RouteTest, KeepsALaggingNodeThatEveryMajorityNeeds) {
  view.lost(2, now);
  view.take_ping(1, now += 10ms);
  now += 50ms;
  answer(0);
  view.review(now);
  ASSERT_FALSE(view.prompt(1));
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(first, 0));
  EXPECT_THAT(route.take_steps(), IsEmpty());
}

TEST_F(RouteTest, KeepsToItsOwnNodeUnlessThatIsFull) {
  view.set_own(2);
  Round round = 0;
  Route::Step serving = first;
  const auto node_at = [&](double own_load) {
    for (const NodeId node : {0, 1, 2})
      answer(node, wire::Load{.busy = node == 2 ? own_load : 0.1, .work_per_s = 1e6});
    for (int report = 0; report < 1000; ++report, round += kWindows.core) {
      route.balance(1e3, now);
      deliver(serving, round);
      if (const auto steps = route.take_steps(); !steps.empty()) serving = steps.back();
    }
    return serving.node;
  };
  EXPECT_EQ(node_at(0.5), 2);
  EXPECT_EQ(node_at(0.65), 2);
  EXPECT_NE(node_at(0.9), 2);
  EXPECT_NE(node_at(0.65), 2);
}

TEST_F(RouteTest, KeepsALaggingNodeIfTheOthersLackRounds) {
  lag(1);
  for (const NodeId node : {0, 2}) route.on_lost(node);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(first, 0));
  EXPECT_THAT(route.take_steps(), IsEmpty());
}

TEST_F(RouteTest, LeavesANodeThatLacksTheRoundsThoughAllAreBusy) {
  overload_all();
  for (const NodeId node : {0, 2}) route.on_saved(node, at(12), now);
  route.on_saved(1, at(11), now);
  now += route.timeout();
  EXPECT_EQ(review().at(0).kind, Kind::kSubscribe);
}

TEST_F(RouteTest, CancelsAHedgeWhenThePausedNodeWakes) {
  pause(1);
  const Route::Step hedge = review().at(0);
  answer(1);
  now += 5ms;
  answer(1);
  view.review(now);
  EXPECT_THAT(review(), ElementsAre(cancel(hedge)));
}

TEST_F(RouteTest, HedgesANodeThatAnswersButDeliversNothing) {
  route.on_saved(0, at(12), now);
  now += route.timeout();
  const Route::Step hedge = review().at(0);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(hedge, 0));
  EXPECT_FALSE(view.trusted(1, now));
}

TEST_F(RouteTest, LeavesANodeThatFallsBehindForOneThatIsCurrent) {
  EXPECT_TRUE(deliver(first, 0));
  route.on_asked();
  route.on_saved(0, at(5), now);
  route.on_saved(2, at(1000), now);
  answer(1, wire::Load{.busy = 0.9});
  answer(2, wire::Load{.busy = 0.5});
  now += route.timeout();
  EXPECT_TRUE(deliver(first, 10));
  EXPECT_THAT(review(), ElementsAre(Route::Step{Kind::kSubscribe, 2, 2}));
  EXPECT_TRUE(deliver(first, 20));
  EXPECT_THAT(route.subscribed(), ElementsAre(2)) << "though the slow node won the race";
}

TEST_F(RouteTest, AMoveForBalanceWaitsForADelivery) {
  answer(0, wire::Load{.busy = 0.9, .work_per_s = 1e6});
  answer(1, wire::Load{.busy = 0.9, .work_per_s = 1e6});
  answer(2, wire::Load{.busy = 0.1, .work_per_s = 1e5});
  for (int report = 0; report < 1000; report++) route.balance(1e3, now);
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(first, 0));
  EXPECT_THAT(route.take_steps(), ElementsAre(cancel(first), Route::Step{Kind::kSubscribe, 2, 2}));
}

TEST_F(RouteTest, LeavesANodeWhoseDiskHasStalled) {
  answer(1, wire::Load{.stalled = true});
  view.review(now);
  EXPECT_EQ(review().at(0).kind, Kind::kSubscribe);
  EXPECT_TRUE(deliver(first, 0));
  EXPECT_THAT(route.subscribed(), ElementsAre(testing::Ne(1)));
}

TEST_F(RouteTest, TheTimeoutFollowsTheStreamsUsualWait) {
  Round round = 0;
  const auto deliver_after = [&](Duration wait) {
    for (int window = 0; window < 50; window++, round += 10) {
      route.on_acknowledged(at(round + 12), now);
      now += wait;
      ASSERT_THAT(review(), IsEmpty());
      ASSERT_TRUE(deliver(first, round));
    }
  };
  deliver_after(100ms);
  EXPECT_GT(route.timeout(), 240ms);
  deliver_after(2ms);
  EXPECT_LT(route.timeout(), 60ms);
}

TEST_F(RouteTest, WithoutReportedLoadsItReturnsToThePreferredReplica) {
  view.lost(1, now);
  route.on_lost(1);
  const Route::Step second = review().at(0);
  view.heard(1, now += 5s);
  route.balance(1, now);
  EXPECT_TRUE(deliver(second, 0));
  EXPECT_THAT(route.take_steps(), IsEmpty()) << "it hasn't said that it has the rounds";
  route.on_saved(1, at(10), now);
  route.balance(1, now);
  EXPECT_TRUE(deliver(second, 10));
  EXPECT_THAT(route.take_steps(), IsEmpty()) << "it may only have copied them";
  route.balance(1, now += routing::kProbation.first);
  EXPECT_TRUE(deliver(second, 20));
  EXPECT_THAT(route.subscribed(), ElementsAre(1));
}

TEST_F(RouteTest, AnIdleReplicaThatKeepsFallingBehindGetsNoStream) {
  for (const NodeId node : {0, 1}) answer(node, wire::Load{.busy = 0.9, .work_per_s = 1e6});
  answer(2, wire::Load{});
  for (Round round = 0, copied = 0; round < 20'000; round += 10) {
    if (round % 50 == 0) copied = round;
    route.on_asked();
    route.on_saved(2, at(copied), now += 100ms);
    if (round > 50) route.balance(1e3, now);
    ASSERT_TRUE(deliver(first, round));
  }
}

TEST_F(RouteTest, AFullConsumerBlamesNobody) {
  route.on_saved(0, at(1000), now);
  route.on_full();
  now += 1min;
  EXPECT_THAT(review(), IsEmpty());
}

TEST_F(RouteTest, LeavesASuspectNodeOnlyWithinTheBudgetAndALostOneAlways) {
  lag(1);
  while (view.take_hedge(1, now)) {
  }
  EXPECT_THAT(review(), IsEmpty());
  EXPECT_TRUE(deliver(first, 0));
  EXPECT_THAT(route.take_steps(), IsEmpty());
  view.lost(1, now);
  route.on_lost(1);
  EXPECT_EQ(review().at(0).kind, Kind::kSubscribe);
}

TEST_F(RouteTest, SeldomLeavesNodesWhoseCorrectionsQueueOnTheWay) {
  route.on_saved(0, at(1000), now);
  size_t hedges = 0;
  for (int step = 0; step < 600; ++step) {  // A minute, in which each ping takes 10 s.
    now += 100ms;
    for (const NodeId node : {0, 1, 2}) {
      view.take_ping(node, now);
      step % 100 == 99 ? answer(node) : view.heard(node, now);
    }
    view.review(now);
    route.on_saved(0, at(1000), now);
    for (const Route::Step& hedge : review()) {
      if (hedge.kind != Kind::kSubscribe) continue;
      ++hedges;
      route.on_declined(hedge.node, hedge.subscription, now);
    }
  }
  EXPECT_GE(hedges, 1) << "the queue may be that node's alone";
  EXPECT_LE(hedges, 5);
}

TEST_F(RouteTest, LeavesASilentNodeWhoseAnswersQueueOnlyWithinTheBudget) {
  view.take_ping(1, now += 10ms);
  now += 2 * routing::kLongQueue;
  answer(1);
  const auto leaves_within = [&](Duration span, bool has_budget) {
    for (const Time end = now + span; now < end;) {
      now += 100ms;
      view.take_ping(1, now);
      for (const NodeId node : {0, 2}) answer(node);
      view.review(now);
      while (!has_budget && view.take_hedge(0, now)) {
      }
      if (!review().empty()) return true;
    }
    return false;
  };
  EXPECT_FALSE(leaves_within(2s, false));
  ASSERT_TRUE(view.is_down(1, now));
  EXPECT_TRUE(leaves_within(routing::kTimePerHedge, true));
}

TEST_F(RouteTest, StaysPutWhenEveryNodeIsOverloadedUnlessItIsStuck) {
  overload_all();
  route.on_saved(0, at(1'000'000), now);
  for (Round round = 0; round < 1000; round += 10) {
    now += 500ms;
    ASSERT_THAT(review(), IsEmpty());
    ASSERT_TRUE(deliver(first, round));
  }
  now += routing::kStuck;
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
        view.lost(node, now);
        route.on_lost(node);
        break;
      case 2:
        route.on_declined(step.node, step.subscription, now);
        break;
      case 3:
        route.on_saved(node, at(received + 100), now);
        break;
      case 4:
        route.balance(1, now);
        break;
      default:
        view.heard(step.node, now);
        answer(node);
        view.review(now);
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
