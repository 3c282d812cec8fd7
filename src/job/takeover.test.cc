#include "job/takeover.h"

#include <gmock/gmock.h>

#include "job/policy.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// The generators of one stream's five replicas. Node 3 is its first, and 1 its second.
class Takeovers : public testing::Test {
 protected:
  Takeovers() {
    for (const NodeId node : stream_.replicas) {
      generators_.emplace(node, Takeover(node));
      heard_at_[node] = now_;
    }
  }

  /// Returns who bid. Each bid wins.
  std::vector<NodeId> pass(Duration time) {
    std::vector<NodeId> bidders;
    for (const Time end = now_ + time; now_ < end; now_ += JobPolicy::kPoll) {
      backlog_ -= std::min(backlog_, gain_per_poll_);
      for (auto& [node, heard_at] : heard_at_) {
        if (owner_ && reaches(*owner_, node)) heard_at = now_;
      }
      for (auto& [node, generator] : generators_) {
        if (dead_.contains(node) || loading_.contains(node)) continue;
        answer(node, node);
        const std::vector<Takeover::Candidate> candidates(owner_ == node ? 0 : 1,
                                                          {&stream_, has_started_, backlog_});
        const auto [bids, to_ask] = generator.decide(candidates, now_);
        for (const NodeId other : to_ask) {
          if (reaches(node, other)) answer(node, other);
        }
        if (!bids.empty()) owner_ = bidders.emplace_back(node);
      }
    }
    return bidders;
  }

  bool reaches(NodeId from, NodeId to) const {
    return !dead_.contains(from) && !dead_.contains(to) && !cuts_.contains({from, to}) &&
           !cuts_.contains({to, from});
  }

  void answer(NodeId asker, NodeId node) {
    const StreamSighting sighting{.run = 7,
                                  .id = stream_.id,
                                  .unused_ms = static_cast<uint32_t>((now_ - heard_at_[node]) / 1ms),
                                  .cursor = {.done = done_at_.contains(node)}};
    generators_.at(asker).on_answer(node, {sighting},
                                    loading_.contains(node) ? std::set<RunTag>() : std::set<RunTag>{7}, now_);
  }

  const StreamRecord stream_{.id = 128, .replicas = {3, 1, 4, 0, 2}, .job_run = 7};
  Time now_ = Time() + 1h;
  std::map<NodeId, Takeover> generators_;
  std::map<NodeId, Time> heard_at_;
  std::optional<NodeId> owner_ = 3;
  bool has_started_ = true;
  Round backlog_ = 0;
  Round gain_per_poll_ = 0;
  std::set<NodeId> dead_;
  std::set<NodeId> loading_;
  std::set<NodeId> done_at_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
};

TEST_F(Takeovers, TheFirstLiveReplicaBidsOnceWithinASecond) {
  EXPECT_THAT(pass(60s), IsEmpty());
  dead_ = {3, 1};
  EXPECT_THAT(pass(1s), ElementsAre(4));
  EXPECT_THAT(pass(60s), IsEmpty());
}

TEST_F(Takeovers, AMinorityThatCannotHearTheGeneratorNeverBids) {
  cuts_ = {{3, 1}, {3, 4}};
  EXPECT_THAT(pass(60s), IsEmpty());
}

TEST_F(Takeovers, AGeneratorThatIsCutOffLosesItsStreamAndDoesNotBidBack) {
  cuts_ = {{3, 1}, {3, 4}, {3, 0}, {3, 2}};
  EXPECT_THAT(pass(120s), ElementsAre(1));
}

TEST_F(Takeovers, AReplicaThatIsStillLoadingIsNotWaitedFor) {
  owner_.reset();
  loading_ = {3, 1};
  EXPECT_THAT(pass(1s), ElementsAre(4));
}

TEST_F(Takeovers, BeforeTheClocksStartTheFirstReplicaIsWaitedFor) {
  owner_.reset();
  has_started_ = false;
  loading_ = {3};
  EXPECT_THAT(pass(20s), IsEmpty());
  loading_.clear();
  EXPECT_THAT(pass(1s), ElementsAre(3));
}

TEST_F(Takeovers, TheFirstReplicaTakesItsStreamBackOnlyAfterAWhile) {
  owner_ = 1;
  EXPECT_THAT(pass(JobPolicy::kReturnAfter - 1s), IsEmpty());
  EXPECT_THAT(pass(60s), ElementsAre(3));
}

TEST_F(Takeovers, AStreamThatIsCatchingUpMovesOnlyIfItIsVacant) {
  owner_ = 1;
  backlog_ = 3000;
  gain_per_poll_ = 10;
  EXPECT_THAT(pass(JobPolicy::kReturnAfter + 25s), IsEmpty());
  backlog_ = 3000;
  dead_ = {1};
  EXPECT_THAT(pass(1s), ElementsAre(3));
}

TEST_F(Takeovers, AStreamThatCannotCatchUpElsewhereGoesHomeOnce) {
  for (const Round gain : {0, 1}) {
    owner_ = 1;
    backlog_ = 3000;
    gain_per_poll_ = gain;
    EXPECT_THAT(pass(5s), IsEmpty());
    EXPECT_THAT(pass(3s), ElementsAre(3));
    EXPECT_THAT(pass(120s), IsEmpty());
  }
}

TEST_F(Takeovers, AStreamThatIsDoneIsLeftAloneUntilThatCursorIsLost) {
  owner_.reset();
  done_at_ = {2};
  EXPECT_THAT(pass(60s), IsEmpty());
  dead_ = {2};
  EXPECT_THAT(pass(2s), ElementsAre(3));
}

}  // namespace
}  // namespace seamgrid
