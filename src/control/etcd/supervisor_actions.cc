// How an `EtcdSupervisor` carries out what `MembershipRules` has decided, or a recovery has ordered.

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/error.h"
#include "base/log.h"
#include "control/etcd/supervisor.h"

namespace seamgrid {
namespace {

using Kind = MembershipAction::Kind;
using Policy = MembershipPolicy;

/// A drained machine counts until its streams have left it, since they outlast more failures than fewer
/// voters would.
size_t voters_if_all_vote(const std::map<NodeId, Member>& nodes, const IndexedCatalog& catalog) {
  const size_t count = std::ranges::count_if(nodes | std::views::values, [&](const Member& node) {
    const auto is_held = [&](const StreamRecord& stream) { return stream.is_on(node.id); };
    return !node.draining || std::ranges::any_of(catalog->streams | std::views::values, is_held);
  });
  return count <= 2 * majority_of(kUsualVoters) ? kUsualVoters : std::min(count, kMaxVoters);
}

}  // namespace

// Once every member runs this program, so do the voters. So only they ask, and the others stay at rest.
void EtcdSupervisor::raise_version() {
  if (quorum_->head.version >= kProgramVersion || !server_.running()) return;
  if (!answers_) survey();
  std::set<NodeId> upgraded{self_.id};
  for (const auto& [id, report] : *answers_) {
    if (report.program >= kProgramVersion) upgraded.insert(id);
  }
  if (upgraded.size() >= nodes_.size()) host_.on_upgraded(upgraded);
}

// Drained nodes may be off, so they are spares. The cluster files differ while `replicas` is being changed,
// and that counts only once all agree.
size_t EtcdSupervisor::agreed_most_voters() {
  auto at_work = nodes_ | std::views::values | std::views::filter(std::not_fn(&Member::draining));
  if (cluster_.replicas != 0 && most_voters_ <= kUsualVoters) return kUsualVoters;
  const size_t count = copy_.read(std::bind_front(voters_if_all_vote, std::cref(nodes_)));
  if (count == kUsualVoters) return kUsualVoters;
  bool all_vote = most_voters_ > kUsualVoters;
  if (all_vote != (cluster_.replicas == 0)) {
    if (!answers_ && server_.running()) survey();
    const auto wants_change = [&](const Member& node) {
      return node.id == self_.id ||
             (answers_->contains(node.id) && answers_->at(node.id).copies_to_all != all_vote);
    };
    if (answers_ && std::ranges::all_of(at_work, wants_change)) all_vote = !all_vote;
  }
  return all_vote ? count : kUsualVoters;
}

// etcd checks a certificate only when a connection opens. Voters go in order of id.
void EtcdSupervisor::restart_in_turn() {
  survey();
  size_t serving = 1;
  for (const auto& [id, report] : *answers_) {
    if (!voters_.contains(id)) continue;
    if (report.awaits_restart && (id < self_.id || !report.serving)) return;
    serving += report.serving ? 1 : 0;
  }
  if (halted_ || !can_restart_a_voter(serving, quorum_->membership.size())) return;
  log_info("etcd: restarting, to close a removed machine's connections");
  is_restarting_ = true;
  quorum_.reset();
  last_quorum_ = host_.now();
  publish({Kind::kWait});
  server_.stop();
  begin_start(/*from_data=*/true);
  server_.restart();
}

void EtcdSupervisor::begin_start(bool from_data) {
  starting_ = true;
  learning_ = founding_ = false;
  store_ = StoreCheck::kPending;
  found_revision_ = 0;
  unusable_until_ = {};
  if (from_data) return;
  data_is_new_ = true;
  data_base_ = newest_base_;
  next_start_ = host_.now() + Policy::kStartSpacing;
}

void EtcdSupervisor::act(const MembershipAction& action) {
  if ((action.kind == Kind::kRestart || action.kind == Kind::kResume) && host_.now() < next_restart_) return;
  switch (action.kind) {
    case Kind::kNone:
      if (quorum_->head.revision != 0) {
        raise_version();
        if (const size_t most = agreed_most_voters(); most != most_voters_) {
          // The copy may have been behind. The catalog of a plan never is.
          host_.set_most_voters([most](const IndexedCatalog& catalog) {
            return std::min(most, voters_if_all_vote(catalog->members, catalog));
          });
        }
        if (server_.may_have_refused_callers()) restart_in_turn();
      } else if (size_t(std::ranges::count(quorum_->membership, false, &RaftMember::learner)) >=
                 majority_of(wanted_voters())) {
        ClusterVersion version = kProgramVersion;
        for (const auto& [id, report] : *answers_) version = std::min(version, report.program);
        etcd_.commit(quorum_->endpoint, keys_.founding(nodes_, version, agreed_most_voters()));
      }
      break;
    case Kind::kWait:
    case Kind::kFail:
      break;
    case Kind::kFound:
      if (host_.now() < std::max(next_start_, next_founding_)) break;
      log_info("etcd: founding a new cluster");
      begin_start(/*from_data=*/false);
      founding_ = true;
      server_.found();
      break;
    case Kind::kRestart:
      etcd_.barrier(quorum_->endpoint);
      [[fallthrough]];
    case Kind::kResume:
      log_info("etcd: starting from this disk{}", quorum_ ? "" : ", since a majority have no quorum");
      begin_start(/*from_data=*/true);
      server_.restart();
      break;
    case Kind::kStop:
      log_info("etcd: stopping, since {}", data_is_old() ? "its data is old"
                                           : store_ == StoreCheck::kDamaged
                                               ? "its store is damaged: " + damage_
                                               : "it isn't doing its part");
      if (std::exchange(starting_, false)) unusable_until_ = host_.now() + Policy::kRetryDataAfter;
      server_.stop();
      break;
    case Kind::kRemove:
      etcd_.remove(quorum_->endpoint, action.member);
      log_info("etcd: removed member {:x}", action.member);
      break;
    case Kind::kWipe:
      server_.wipe();
      break;
    case Kind::kJoin: {
      if (host_.now() < next_start_) break;
      next_start_ = host_.now() + Policy::kStartSpacing;
      own_member_ = 0;
      const std::vector<EtcdMember> members = etcd_.add_learner(quorum_->endpoint, self_);
      begin_start(/*from_data=*/false);
      learning_ = true;
      joined_at_revision_ = quorum_->head.revision;
      server_.join(members);
      log_info("etcd: joined as a learner");
      break;
    }
    case Kind::kPromote:
      etcd_.has_leader(self_);  // etcd itself only checks that the log has arrived, not that it has started.
      server_.expect_promotion();
      if (action.displaced != 0) displace(action.displaced);
      etcd_.promote(quorum_->endpoint, action.member);
      log_info("etcd: caught up, and now a voter");
      break;
  }
}

// Through another voter, so that the promotion can follow at once.
void EtcdSupervisor::displace(uint64_t voter) {
  const auto stays = [&](const RaftMember& member) {
    return member.id != voter && !member.learner && member.node && answers_->contains(*member.node);
  };
  const auto other = std::ranges::find_if(quorum_->membership, stays);
  SG_CHECK(other != quorum_->membership.end());
  quorum_->endpoint = nodes_.at(*other->node);
  etcd_.remove(quorum_->endpoint, voter);
  log_info("etcd: removed member {:x}, whose place this node takes", voter);
}

void EtcdSupervisor::continue_restoring(const Catalog& catalog) {
  if (!founding_ || data_base_ != catalog.lineage.base) {
    log_warning("etcd: founding a new cluster with the recovered catalog");
    newest_base_ = catalog.lineage.base;
    quorum_.reset();
    server_.set_aside();
    begin_start(/*from_data=*/false);
    founding_ = true;
    server_.found();
  }
  publish({.kind = Kind::kWait, .reason = "writing the recovered catalog"});
  // One that fails its conditions was committed by an earlier attempt.
  if (founding_) {
    for (const EtcdTransaction& transaction : keys_.restoring(catalog)) etcd_.commit(self_, transaction);
  }
  to_restore_.set(nullptr);
}

}  // namespace seamgrid
