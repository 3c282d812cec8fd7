#include "control/etcd/seat_rules.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Kind = SeatAction::Kind;

constexpr Standing kBlank{.lost_quorum = true};
constexpr Standing kServing{.running = true, .serving = true, .has_data = true, .revision = 9};
constexpr Standing kElecting{.running = true, .has_data = true, .revision = 9};
constexpr Standing kStranded{.running = true, .lost_quorum = true, .has_data = true, .revision = 9};

constexpr Standing restarted(uint64_t revision = 9) {
  return {.lost_quorum = true, .has_data = true, .revision = revision};
}

/// A node's seat has the id 100 more than its own.
Seat voter(NodeId node) { return {100 + node, node}; }
Seat learner(NodeId node) { return {.id = 100 + node, .node = node, .learner = true}; }

Observation cluster_of(NodeId size, std::map<NodeId, Standing> answers,
                       std::optional<std::vector<Seat>> seats = {}) {
  Observation seen{.answers = std::move(answers), .seats = std::move(seats)};
  for (NodeId id = 0; id < size; ++id) seen.members.insert(id);
  return seen;
}

/// What `self` does when it has seen the same for `duration`.
SeatAction after(Duration duration, NodeId self, Observation seen) {
  SeatRules rules(self);
  rules.decide(seen);
  seen.now += duration;
  return rules.decide(seen);
}

TEST(SeatRules, OnlyTheFirstNodeFoundsAndOnlyWhenAllAreBlank) {
  const Observation all_blank = cluster_of(3, {{0, kBlank}, {1, kBlank}, {2, kBlank}});
  EXPECT_EQ(after(0s, 0, all_blank).kind, Kind::kFound);
  EXPECT_EQ(after(1h, 1, all_blank).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, kBlank}, {1, kBlank}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, kBlank}, {1, kBlank}, {2, restarted()}})).kind, Kind::kWait);
}

TEST(SeatRules, ARestartedNodeGivesUpItsSeatWipesAndLearns) {
  SeatRules rules(2);
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, restarted()}}, {{voter(0), voter(1), voter(2)}});
  EXPECT_EQ(rules.decide(seen), (SeatAction{Kind::kRemove, 102}));
  seen.seats->pop_back();
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWipe);
  seen.answers[2] = {};
  EXPECT_EQ(rules.decide(seen).kind, Kind::kJoin);
  seen.seats->push_back(learner(2));
  seen.answers[2] = kElecting;
  EXPECT_EQ(rules.decide(seen), (SeatAction{Kind::kPromote, 102}));
  seen.seats->back() = voter(2);
  seen.answers[2] = kServing;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kNone);
}

TEST(SeatRules, NeverResumesOnSilenceOrDuringAnElection) {
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, restarted()}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(5, {{0, restarted()}, {1, restarted()}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, restarted()}, {1, kElecting}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, restarted()}, {1, kStranded}, {2, kServing}})).kind, Kind::kWait);
}

TEST(SeatRules, ResumesWhenAMajoritySayThatTheyLostTheirQuorum) {
  for (const Standing& other : {restarted(), kStranded}) {
    const Observation seen = cluster_of(3, {{0, other}, {2, restarted()}});
    EXPECT_EQ(after(0s, 2, seen).kind, Kind::kWait);
    EXPECT_EQ(after(SeatRules::kArrivalGrace, 2, seen).kind, Kind::kResume);
  }
}

TEST(SeatRules, TheOldestDiskSitsOutAResumptionUnlessItIsNeeded) {
  Observation seen = cluster_of(3, {{0, restarted(2)}, {1, restarted(8)}, {2, restarted(9)}});
  EXPECT_EQ(after(0s, 1, seen).kind, Kind::kResume);
  EXPECT_EQ(after(0s, 2, seen).kind, Kind::kResume);
  EXPECT_EQ(after(SeatRules::kResumeAllAfter - 1s, 0, seen).kind, Kind::kWait);
  EXPECT_EQ(after(SeatRules::kResumeAllAfter, 0, seen).kind, Kind::kResume);
  seen.answers[2].data_damaged = true;
  EXPECT_EQ(after(0s, 0, seen).kind, Kind::kResume);
  EXPECT_EQ(after(1h, 2, seen).kind, Kind::kWait);
}

TEST(SeatRules, NodesTakeTurnsAtTheOnePlaceForLearners) {
  Observation seen = cluster_of(5, {{0, kServing}, {1, kServing}, {2, kServing}, {3, {}}, {4, {}}},
                                {{voter(0), voter(1), voter(2)}});
  EXPECT_EQ(after(0s, 3, seen).kind, Kind::kJoin);
  EXPECT_EQ(after(0s, 4, seen).kind, Kind::kWait);
  EXPECT_EQ(after(SeatRules::kJoinStagger, 4, seen).kind, Kind::kJoin);
  seen.seats->push_back(learner(3));
  EXPECT_EQ(after(SeatRules::kStuckAfter, 4, seen).kind, Kind::kWait);
  EXPECT_EQ(after(SeatRules::kLearnerLimit, 4, seen), (SeatAction{Kind::kRemove, 103}));
  seen.answers.erase(3);
  EXPECT_EQ(after(SeatRules::kStuckAfter, 4, seen), (SeatAction{Kind::kRemove, 103}));
}

TEST(SeatRules, ASpareTakesOnlyASeatThatCanBeSpared) {
  Observation seen =
      cluster_of(25, {{0, kServing}, {1, kServing}, {2, kServing}, {3, kServing}, {4, kServing}, {9, {}}},
                 {{voter(0), voter(1), voter(2), voter(3), voter(4)}});
  EXPECT_EQ(after(1h, 9, seen).kind, Kind::kNone);
  seen.answers.erase(4);
  EXPECT_EQ(after(SeatRules::kAbandonedAfter - 1s, 9, seen).kind, Kind::kNone);
  EXPECT_EQ(after(SeatRules::kAbandonedAfter, 9, seen), (SeatAction{Kind::kRemove, 104}));
  // There is a quorum, so one of the three silent voters is alive, and removing it would end the quorum.
  seen.answers.erase(3);
  seen.answers.erase(2);
  EXPECT_EQ(after(1h, 9, seen).kind, Kind::kNone);
}

TEST(SeatRules, ALearnerThatAPausedVoterBlocksRemovesItAndStartsAgain) {
  SeatRules rules(4);
  Observation seen = cluster_of(5, {{0, kServing}, {1, kServing}, {2, kServing}, {4, kElecting}},
                                {{voter(0), voter(1), voter(2), learner(4), voter(3)}});
  EXPECT_EQ(rules.decide(seen).kind, Kind::kPromote);
  seen.now += SeatRules::kBlockedAfter;
  EXPECT_EQ(rules.decide(seen), (SeatAction{Kind::kRemove, 103}));
  seen.seats->pop_back();
  EXPECT_EQ(rules.decide(seen).kind, Kind::kStop);
}

TEST(SeatRules, ASlowLearnerIsNotAStuckVoter) {
  SeatRules rules(2);
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, kElecting}}, {{voter(0), voter(1), learner(2)}});
  rules.decide(seen);
  seen.now += 2 * SeatRules::kStuckAfter;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kPromote);
  seen.seats->back() = voter(2);
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWait);
}

TEST(SeatRules, ASixthVoterIsNeverPromoted) {
  const Observation seen =
      cluster_of(25, {{9, kElecting}}, {{voter(0), voter(1), voter(2), voter(3), voter(4), learner(9)}});
  EXPECT_EQ(after(0s, 9, seen).kind, Kind::kStop);
}

TEST(SeatRules, AStuckVoterStartsOverIfTheOthersSuffice) {
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, kElecting}}, {{voter(0), voter(1), voter(2)}});
  EXPECT_EQ(after(1s, 2, seen).kind, Kind::kWait);
  EXPECT_EQ(after(SeatRules::kStuckAfter, 2, seen).kind, Kind::kStop);
  seen.answers.erase(1);
  EXPECT_EQ(after(1h, 2, seen).kind, Kind::kWait);
}

TEST(SeatRules, ARemovedMachineLosesItsSeatAndDoesNotComeBack) {
  const std::map<NodeId, Standing> answers{{0, kServing}, {1, kServing}, {2, kServing}, {3, {}}};
  EXPECT_EQ(after(0s, 0, cluster_of(3, answers, {{voter(0), voter(1), voter(2), {.id = 103}}})),
            (SeatAction{Kind::kRemove, 103}));
  EXPECT_EQ(after(1h, 3, cluster_of(3, answers, {{voter(0), voter(1)}})).kind, Kind::kNone);
}

}  // namespace
}  // namespace seamgrid
