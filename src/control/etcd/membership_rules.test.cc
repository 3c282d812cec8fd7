#include "control/etcd/membership_rules.h"

#include <gmock/gmock.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Kind = MembershipAction::Kind;
using testing::HasSubstr;

const EtcdReport kBlank{.lost_quorum = true};
/// It backs any node that misses a voter.
const EtcdReport kServing{.running = true,
                          .serving = true,
                          .has_data = true,
                          .revision = 9,
                          .missed_voters = {0, 1, 2, 3, 4, 5, 6}};
const EtcdReport kElecting{.running = true, .has_data = true, .revision = 9};
const EtcdReport kStranded{.running = true, .lost_quorum = true, .has_data = true, .revision = 9};

EtcdReport restarted(uint64_t revision = 9) {
  return {.lost_quorum = true, .has_data = true, .revision = revision};
}

/// A node's member has the id 100 more than its own.
RaftMember voter(NodeId node) { return {100 + node, node}; }
RaftMember learner(NodeId node) { return {.id = 100 + node, .node = node, .learner = true}; }

Observation cluster_of(NodeId size, std::map<NodeId, EtcdReport> answers,
                       std::optional<std::vector<RaftMember>> membership = {}) {
  Observation seen{
      .answers = std::move(answers), .membership = std::move(membership), .store = StoreCheck::kSound};
  for (NodeId id = 0; id < size; ++id) seen.nodes.insert(id);
  return seen;
}

/// What `self` does when it has seen the same for `duration`.
MembershipAction after(Duration duration, NodeId self, Observation seen) {
  MembershipRules rules(self);
  rules.decide(seen);
  seen.now += duration;
  return rules.decide(seen);
}

TEST(MembershipRules, OnlyTheFirstNodeFoundsAndOnlyWhenAllAreBlank) {
  const Observation all_blank = cluster_of(3, {{0, kBlank}, {1, kBlank}, {2, kBlank}});
  EXPECT_EQ(after(0s, 0, all_blank).kind, Kind::kFound);
  EXPECT_EQ(after(1h, 1, all_blank).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, kBlank}, {1, kBlank}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, kBlank}, {1, kBlank}, {2, restarted()}})).kind, Kind::kWait);
}

TEST(MembershipRules, FiveBlankNodesFoundNothingWhileAnotherIsSilent) {
  std::map<NodeId, EtcdReport> answers{{0, kBlank}, {1, kBlank}, {2, kBlank}, {3, kBlank}, {4, kBlank}};
  EXPECT_EQ(after(1h, 0, cluster_of(6, answers)).kind, Kind::kWait);
  answers[5] = kBlank;
  EXPECT_EQ(after(0s, 0, cluster_of(6, answers)).kind, Kind::kFound);
}

TEST(MembershipRules, TheOldestEtcdFounds) {
  Observation seen = cluster_of(3, {{0, kBlank}, {1, kBlank}, {2, kBlank}});
  for (auto& [id, node] : seen.answers) node.etcd_version = id == 1 ? 304 : 305;
  EXPECT_EQ(after(0s, 0, seen).kind, Kind::kWait);
  EXPECT_EQ(after(0s, 1, seen).kind, Kind::kFound);
}

TEST(MembershipRules, AFounderWhoseEtcdCantStartLosesItsTurn) {
  Observation seen = cluster_of(3, {{0, kBlank}, {1, kBlank}, {2, kBlank}});
  for (NodeId failure = 0; failure < 20; ++failure) {
    const NodeId founder = failure / 3 % 3;
    for (const NodeId id : seen.nodes) EXPECT_EQ(after(0s, id, seen).kind == Kind::kFound, id == founder);
    seen.answers[founder].failed_starts++;
  }
}

TEST(MembershipRules, AFounderThatNobodyJoinedMakesWay) {
  Observation seen = cluster_of(3, {{0, {.running = true, .serving = true, .has_data = true}}, {1, kBlank}},
                                std::vector{voter(0)});
  EXPECT_EQ(after(0s, 0, seen).kind, Kind::kNone);
  seen.answers[1] = kServing;
  EXPECT_EQ(after(0s, 0, seen).kind, Kind::kStop);
}

TEST(MembershipRules, ASlowOrUnluckyFourthCostsNoSilentVoterItsPlace) {
  Observation seen = cluster_of(4, {{1, kServing}, {2, kServing}, {3, kElecting}},
                                {{voter(0), voter(1), voter(2), learner(3)}});
  EXPECT_EQ(after(30s, 3, seen), (MembershipAction{Kind::kPromote, 103}));
  seen.store = StoreCheck::kPending;
  EXPECT_EQ(after(15s, 3, seen).kind, Kind::kWait);
  EXPECT_EQ(after(30s, 3, seen), (MembershipAction{Kind::kRemove, 100}));

  seen.membership = {{voter(0), voter(1), voter(2)}};
  seen.answers[3] = {};
  MembershipRules rules(3);
  rules.decide(seen);
  seen.now += 30s;
  seen.answers[3].failed_starts = 1;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kJoin);
}

TEST(MembershipRules, AnIntactMemberRestartsOnceAMajorityHasComparedItsDisk) {
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, restarted()}}, {{voter(0), voter(1), voter(2)}});
  for (auto& [id, node] : seen.answers) node.identity = 7;
  EXPECT_EQ(after(1s, 2, seen).kind, Kind::kWait);
  EXPECT_EQ(after(MembershipRules::kStuckAfter, 2, seen).kind, Kind::kRemove);
  seen.answers[2].compared_with = {1};
  EXPECT_EQ(after(0s, 2, seen).kind, Kind::kRestart);
}

TEST(MembershipRules, ADiskInDoubtResumesOnlyWithAll) {
  for (const ResumesWith needs : {ResumesWith::kAll, ResumesWith::kAllIntact}) {
    Observation seen = cluster_of(3, {{0, restarted()}, {2, restarted()}});
    seen.answers[0].resumes_with = needs;
    EXPECT_THAT(after(1h, 0, seen).reason, HasSubstr("first start node 1"));
    seen.answers[1] = restarted();
    EXPECT_EQ(after(0s, 0, seen).kind == Kind::kResume, needs == ResumesWith::kAll)
        << "intact disks go first";
    seen.answers[1].resumes_with = needs;
    EXPECT_EQ(after(0s, 0, seen).kind, Kind::kResume);
    seen.answers[1] = kBlank;
    EXPECT_EQ(after(1h, 0, seen).kind == Kind::kResume, needs == ResumesWith::kAll);
    seen.answers[1] = restarted();
    seen.answers[1].data_unusable = true;
    EXPECT_EQ(after(1h, 0, seen).kind == Kind::kResume, needs == ResumesWith::kAll);
  }
}

TEST(MembershipRules, TheNodeThatComesLastHasItsTurnBeforeADiskInDoubt) {
  for (const ResumesWith needs : {ResumesWith::kAll, ResumesWith::kAllIntact}) {
    Observation seen = cluster_of(3, {{0, restarted()}, {2, kStranded}});
    seen.answers[0].resumes_with = needs;
    MembershipRules rules(0);
    rules.decide(seen);
    seen.now += 1h;
    seen.answers[1] = restarted(10);
    EXPECT_EQ(rules.decide(seen).kind, Kind::kWait);
    seen.now += MembershipRules::kResumeAllAfter;
    EXPECT_EQ(rules.decide(seen).kind, Kind::kResume);
  }
}

TEST(MembershipRules, ShorterLogsNeverMakeAQuorumIfAllMustResume) {
  Observation seen = cluster_of(3, {{0, restarted(10)}, {1, restarted(10)}, {2, restarted(9)}});
  for (auto& [id, node] : seen.answers) {
    node.resumes_with = ResumesWith::kAll;
    node.log_end = id == 2 ? RaftPosition{.term = 3, .index = 20} : RaftPosition{.term = 2, .index = 30};
  }
  EXPECT_EQ(after(0s, 0, seen).kind, Kind::kResume);
  EXPECT_EQ(after(0s, 2, seen).kind, Kind::kResume);
  EXPECT_THAT(after(1h, 1, seen).reason, HasSubstr("quorum with node 2"));
  seen.answers[1].running = true;
  EXPECT_THAT(after(1h, 0, seen).reason, HasSubstr("quorum with node 2"));
  for (auto& [id, node] : seen.answers) node.resumes_with = ResumesWith::kMajority;
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kResume) << "`recover` ends the wait";
}

TEST(MembershipRules, ALearnerKeepsNoVoterWaitingIfAllMustResume) {
  for (const uint64_t learners_end : {25, 31}) {  // A leader sends an entry while it saves it.
    for (const bool learner_runs : {false, true}) {
      Observation seen = cluster_of(3, {{0, restarted()}, {1, restarted()}, {2, restarted()}});
      for (auto& [id, node] : seen.answers) {
        node.resumes_with = ResumesWith::kAll;
        node.log_end = {.term = 2, .index = std::array<uint64_t, 3>{learners_end, 20, 30}[id]};
      }
      seen.answers[0].is_learner = true;
      seen.answers[0].running = learner_runs;
      for (const NodeId id : {0, 1, 2}) EXPECT_EQ(after(0s, id, seen).kind == Kind::kResume, id != 0) << id;
    }
  }
}

TEST(MembershipRules, ASuspectDiskHoldsUpNoIntactMajority) {
  Observation seen = cluster_of(5, {{0, restarted()}, {1, restarted()}, {2, restarted()}, {3, restarted()}});
  seen.answers[0].resumes_with = ResumesWith::kAllIntact;
  for (const NodeId id : {0, 1, 2, 3})
    EXPECT_EQ(after(MembershipRules::kArrivalGrace, id, seen).kind == Kind::kResume, id != 0);
}

TEST(MembershipRules, AVoterThatLacksItsCellKeepsNoOtherCellFromResuming) {
  Observation seen = cluster_of(7, {{0, restarted()}, {1, restarted()}, {2, restarted()}, {6, restarted()}});
  for (auto& [id, node] : seen.answers) {
    node.identity = 7;
    if (id != 6) node.compared_with = {0, 1, 2, 4, 5, 6};
  }
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kWait) << "a neighbour must have compared";
  EXPECT_EQ(after(1h, 6, seen).kind, Kind::kWait);
  seen.spoken_for = {4, 5, 6};
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kResume);
  seen.answers[6].running = true;
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kWait) << "and so must one that would vote";
}

TEST(MembershipRules, NoVoterIsSurplusWhileTheirNumberIsAboutToRise) {
  Observation seen = cluster_of(7, {}, std::vector<RaftMember>());
  for (const NodeId id : seen.nodes) {
    seen.answers[id] = kServing;
    seen.membership->push_back(voter(id));
  }
  EXPECT_EQ(after(0s, 0, seen), (MembershipAction{Kind::kRemove, 106}));
  seen.needs_more_voters = true;
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kNone);
}

TEST(MembershipRules, AnEtcdThatCouldNotReturnKeepsItsMemberAndSaysWhy) {
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, restarted()}}, {{voter(0), voter(1), voter(2)}});
  for (auto& [id, node] : seen.answers) node.etcd_version = id == 2 ? 304 : 305;
  EXPECT_EQ(after(0s, 2, seen).kind, Kind::kRestart);
  seen.answers[2].data_unusable = true;
  EXPECT_EQ(after(1h, 2, seen).kind, Kind::kFail);
  EXPECT_THAT(after(1h, 2, seen).reason, HasSubstr("its etcd 3.4 can't join the others' etcd 3.5"));
}

TEST(MembershipRules, AnOldDiskNeverResumesAndTheWaitIsExplained) {
  Observation seen = cluster_of(3, {{0, restarted()}, {2, restarted()}});
  seen.answers[0].data_unusable = true;
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kWait);
  EXPECT_THAT(after(1h, 0, seen).reason, HasSubstr("node 0 has old or damaged data, node 1 doesn't answer"));
}

TEST(MembershipRules, EmptyMachinesThatTheDiskNeverKnewMakeNoMajorityWithIt) {
  Observation seen = cluster_of(5, {{1, restarted()}, {2, restarted()}, {3, kBlank}, {4, kBlank}});
  seen.strangers = {3, 4};
  EXPECT_EQ(after(1h, 1, seen).kind, Kind::kWait);
  EXPECT_THAT(after(1h, 1, seen).reason, HasSubstr("seamgrid recover"));
  seen.answers[0] = restarted();
  EXPECT_EQ(after(1h, 1, seen).kind, Kind::kResume);
}

TEST(MembershipRules, ANodeWithUnusableDataLeavesWipesAndLearns) {
  MembershipRules rules(2);
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, restarted()}}, {{voter(0), voter(1), voter(2)}});
  seen.answers[2].data_unusable = true;
  EXPECT_EQ(rules.decide(seen), (MembershipAction{Kind::kRemove, 102}));
  seen.membership->pop_back();
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWipe);
  seen.answers[2] = {};
  EXPECT_EQ(rules.decide(seen).kind, Kind::kJoin);
  seen.membership->push_back(learner(2));
  seen.answers[2] = kElecting;
  for (const auto& [store, kind] :
       {std::pair{StoreCheck::kPending, Kind::kWait}, {StoreCheck::kDamaged, Kind::kStop}}) {
    seen.store = store;
    EXPECT_EQ(rules.decide(seen).kind, kind);
  }
  seen.store = StoreCheck::kSound;
  EXPECT_EQ(rules.decide(seen), (MembershipAction{Kind::kPromote, 102}));
  seen.membership->back() = voter(2);
  seen.answers[2] = kServing;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kNone);
}

TEST(MembershipRules, NeverResumesOnSilenceOrDuringAnElection) {
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, restarted()}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(5, {{0, restarted()}, {1, restarted()}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, restarted()}, {1, kElecting}})).kind, Kind::kWait);
  EXPECT_EQ(after(1h, 0, cluster_of(3, {{0, restarted()}, {1, kStranded}, {2, kServing}})).kind, Kind::kWait);
}

TEST(MembershipRules, ResumesWhenAMajoritySayThatTheyLostTheirQuorum) {
  for (const EtcdReport& other : {restarted(), kStranded}) {
    const Observation seen = cluster_of(3, {{0, other}, {2, restarted()}});
    EXPECT_EQ(after(0s, 2, seen).kind, Kind::kWait);
    EXPECT_EQ(after(MembershipRules::kArrivalGrace, 2, seen).kind, Kind::kResume);
  }
}

TEST(MembershipRules, TheOldestDiskSitsOutAResumptionUnlessItIsNeeded) {
  Observation seen = cluster_of(3, {{0, restarted(2)}, {1, restarted(8)}, {2, restarted(9)}});
  EXPECT_EQ(after(0s, 1, seen).kind, Kind::kResume);
  EXPECT_EQ(after(0s, 2, seen).kind, Kind::kResume);
  EXPECT_EQ(after(MembershipRules::kResumeAllAfter - 1s, 0, seen).kind, Kind::kWait);
  EXPECT_EQ(after(MembershipRules::kResumeAllAfter, 0, seen).kind, Kind::kResume);
  seen.answers[2].data_unusable = true;
  EXPECT_EQ(after(0s, 0, seen).kind, Kind::kResume);
  EXPECT_EQ(after(1h, 2, seen).kind, Kind::kWait);
}

TEST(MembershipRules, NodesTakeTurnsAtTheOnePlaceForLearners) {
  Observation seen = cluster_of(5, {{0, kServing}, {1, kServing}, {2, kServing}, {3, {}}, {4, {}}},
                                {{voter(0), voter(1), voter(2)}});
  EXPECT_EQ(after(0s, 3, seen).kind, Kind::kJoin);
  EXPECT_EQ(after(0s, 4, seen).kind, Kind::kWait);
  EXPECT_EQ(after(MembershipRules::kJoinStagger, 4, seen).kind, Kind::kJoin);
  seen.membership->push_back(learner(3));
  EXPECT_EQ(after(MembershipRules::kStuckAfter, 4, seen).kind, Kind::kWait);
  EXPECT_EQ(after(MembershipRules::kLearnerLimit, 4, seen), (MembershipAction{Kind::kRemove, 103}));
  seen.answers.erase(3);
  EXPECT_EQ(after(MembershipRules::kStuckAfter, 4, seen), (MembershipAction{Kind::kRemove, 103}));
}

TEST(MembershipRules, AnAbsentVoterMakesWayOnlyForASpareAndIfItCanBeSpared) {
  Observation seen =
      cluster_of(25, {{0, kServing}, {1, kServing}, {2, kServing}, {3, kServing}, {4, kServing}, {9, {}}},
                 {{voter(0), voter(1), voter(2), voter(3), voter(4)}});
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kNone);
  seen.answers.erase(4);
  EXPECT_EQ(after(MembershipRules::kAbandonedAfter - 1s, 0, seen).kind, Kind::kNone);
  EXPECT_EQ(after(MembershipRules::kAbandonedAfter, 0, seen), (MembershipAction{Kind::kRemove, 104}));
  seen.answers.erase(9);
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kNone);
  seen.answers[9] = {};
  // There is a quorum, so one of the three silent voters is alive, and removing it would end the quorum.
  seen.answers.erase(3);
  seen.answers.erase(2);
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kNone);
}

TEST(MembershipRules, ALearnerThatAPausedVoterBlocksRemovesItAndStartsAgain) {
  MembershipRules rules(4);
  Observation seen = cluster_of(5, {{0, kServing}, {1, kServing}, {2, kServing}, {4, kElecting}},
                                {{voter(0), voter(1), voter(2), learner(4), voter(3)}});
  seen.store = StoreCheck::kPending;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWait);
  seen.now += MembershipRules::kBlockedAfter;
  EXPECT_EQ(rules.decide(seen), (MembershipAction{Kind::kRemove, 103}));
  seen.membership->pop_back();
  EXPECT_EQ(rules.decide(seen).kind, Kind::kStop);
}

TEST(MembershipRules, ANodeWhoseEtcdEndsAsItJoinsRemovesAVoterThatIsOutOfTouch) {
  Observation seen = cluster_of(4, {{0, kStranded}, {1, kServing}, {2, kServing}, {3, kBlank}},
                                {{voter(0), voter(1), voter(2)}});
  EXPECT_EQ(after(1h, 3, seen).kind, Kind::kJoin);
  seen.answers[3].failed_starts = 1;
  EXPECT_EQ(after(1s, 3, seen).kind, Kind::kJoin);
  EXPECT_EQ(after(MembershipRules::kBlockedAfter, 3, seen), (MembershipAction{Kind::kRemove, 100}));
  seen.answers.erase(0);
  EXPECT_EQ(after(MembershipRules::kBlockedAfter, 3, seen), (MembershipAction{Kind::kRemove, 100}));
  seen.answers[0] = restarted();  // It gives no membership, so it isn't the cause.
  EXPECT_EQ(after(1h, 3, seen).kind, Kind::kJoin);
}

TEST(MembershipRules, ANodeThatHeldAPlaceInVainLetsAnotherJoinFirst) {
  MembershipRules rules(0);
  Observation seen = cluster_of(5, {{0, kElecting}, {1, kServing}, {2, kServing}, {3, kServing}, {4, kBlank}},
                                {{learner(0), voter(1), voter(2), voter(3)}});
  seen.store = StoreCheck::kPending;
  rules.decide(seen);
  seen.now += MembershipRules::kLearnerLimit;
  seen.membership->erase(seen.membership->begin());
  seen.answers[0] = kBlank;
  rules.decide(seen);
  seen.now += 1s;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWait);
  EXPECT_EQ(after(1s, 4, seen).kind, Kind::kJoin);
  seen.now += MembershipRules::kBlockedAfter;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kJoin);
}

TEST(MembershipRules, ASlowLearnerIsNotAStuckVoter) {
  MembershipRules rules(2);
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, kElecting}}, {{voter(0), voter(1), learner(2)}});
  rules.decide(seen);
  seen.now += 2 * MembershipRules::kStuckAfter;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kPromote);
  seen.membership->back() = voter(2);
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWait);
}

TEST(MembershipRules, ASixthVoterIsNeverPromoted) {
  const Observation seen =
      cluster_of(25, {{9, kElecting}}, {{voter(0), voter(1), voter(2), voter(3), voter(4), learner(9)}});
  EXPECT_EQ(after(0s, 9, seen).kind, Kind::kStop);
}

TEST(MembershipRules, AStuckVoterStartsOverIfTheOthersSuffice) {
  Observation seen =
      cluster_of(3, {{0, kServing}, {1, kServing}, {2, kElecting}}, {{voter(0), voter(1), voter(2)}});
  EXPECT_EQ(after(1s, 2, seen).kind, Kind::kWait);
  EXPECT_EQ(after(MembershipRules::kStuckAfter, 2, seen).kind, Kind::kStop);
  seen.answers.erase(1);
  EXPECT_EQ(after(1h, 2, seen).kind, Kind::kWait);
}

TEST(MembershipRules, ARemovedMachineLosesItsMemberAndDoesNotComeBack) {
  const std::map<NodeId, EtcdReport> answers{{0, kServing}, {1, kServing}, {2, kServing}, {3, {}}};
  EXPECT_EQ(after(0s, 0, cluster_of(3, answers, {{voter(0), voter(1), voter(2), {.id = 103}}})),
            (MembershipAction{Kind::kRemove, 103}));
  EXPECT_EQ(after(1h, 3, cluster_of(3, answers, {{voter(0), voter(1)}})).kind, Kind::kNone);
}

/// Nodes 0 to 4 vote, and the rest are spares. Each two ids are a rack.
Observation in_racks(NodeId size) {
  Observation seen = cluster_of(size, {}, {{voter(0), voter(1), voter(2), voter(3), voter(4)}});
  std::map<NodeId, Member> members;
  for (NodeId id = 0; id < size; ++id) {
    members[id] = {.id = id, .host = std::to_string(id), .rack = std::to_string(id / 2)};
    seen.answers[id] = id < 5 ? kServing : EtcdReport{};
    seen.answers[id].program = kProgramVersion;
  }
  seen.topology = Topology(members);
  return seen;
}

/// How long a node that looks each second takes to want something, or an hour.
Duration time_to_act(MembershipRules& rules, Observation& seen) {
  const Time start = seen.now;
  while (seen.now - start < 1h && rules.decide(seen).kind == Kind::kNone) seen.now += 1s;
  return seen.now - start;
}

TEST(MembershipRules, AVoterKeepsItsPlaceUnlessAMajorityMissIt) {
  Observation seen = in_racks(6);
  for (auto& [id, node] : seen.answers) node.missed_voters.clear();
  seen.answers.erase(4);
  seen.answers[1].missed_voters = {4};
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kNone);
  seen.answers[2].missed_voters = {4};
  EXPECT_EQ(after(MembershipRules::kAbandonedAfter, 0, seen), (MembershipAction{Kind::kRemove, 104}));
  seen.answers[4] = restarted();
  EXPECT_EQ(after(MembershipRules::kUselessAfter - 1s, 0, seen).kind, Kind::kNone);
  EXPECT_EQ(after(MembershipRules::kUselessAfter, 0, seen), (MembershipAction{Kind::kRemove, 104}));
}

TEST(MembershipRules, ASecondLostVoterGoesBeforeTheFirstIsReplacedIfBothHaveSpares) {
  Observation seen = cluster_of(7, {{0, kServing}, {1, kServing}, {2, kServing}, {5, {}}},
                                {{voter(0), voter(1), voter(2), voter(3)}});
  EXPECT_EQ(after(1h, 0, seen).kind, Kind::kNone);
  seen.answers[6] = {};
  EXPECT_EQ(after(MembershipRules::kAbandonedAfter, 0, seen), (MembershipAction{Kind::kRemove, 103}));
}

TEST(MembershipRules, OneSpareDoesNotSucceedBothALostVoterAndOneThatHasLeft) {
  Observation seen = cluster_of(6, {{1, kServing}, {2, kServing}, {3, kServing}, {5, {}}},
                                {{voter(0), voter(1), voter(2), voter(3), {.id = 104}}});
  seen.nodes.erase(4);
  EXPECT_EQ(after(1h, 1, seen), (MembershipAction{Kind::kRemove, 104}));
  seen.membership->pop_back();
  EXPECT_EQ(after(1h, 1, seen).kind, Kind::kNone);
}

TEST(MembershipRules, AFreePlaceGoesToARackThatHasNoVoter) {
  Observation seen = in_racks(8);
  seen.membership->erase(seen.membership->begin() + 1);
  seen.answers[1] = {};
  EXPECT_EQ(after(0s, 6, seen).kind, Kind::kJoin);
  for (const NodeId node : {1, 5, 7}) EXPECT_EQ(after(0s, node, seen).kind, Kind::kWait) << node;
}

TEST(MembershipRules, ASpareCatchesUpBeforeItDisplacesAVoterThatSharesARack) {
  Observation seen = in_racks(8);
  MembershipRules useless(5);
  EXPECT_EQ(time_to_act(useless, seen), 1h);
  MembershipRules rules(6);
  EXPECT_EQ(time_to_act(rules, seen), MembershipRules::kSpreadAfter);
  EXPECT_GE(time_to_act(rules, seen), 2 * MembershipRules::kSpreadAfter) << "at its second try";
  seen.membership->push_back(learner(6));
  seen.answers[6] = kElecting;
  seen.store = StoreCheck::kPending;
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWait);
  seen.store = StoreCheck::kSound;
  EXPECT_EQ(rules.decide(seen), (MembershipAction{.kind = Kind::kPromote, .member = 106, .displaced = 103}));
  seen.answers.erase(0);
  EXPECT_EQ(rules.decide(seen).kind, Kind::kWait);
}

}  // namespace
}  // namespace seamgrid
