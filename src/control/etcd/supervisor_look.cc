// How an `EtcdSupervisor` finds a quorum whose catalog it can follow.

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/edit.h"
#include "catalog/history.h"
#include "catalog/record.h"
#include "catalog/recovery.h"
#include "control/etcd/supervisor.h"
#include "control/own_place.h"

namespace seamgrid {
namespace {

using Policy = MembershipPolicy;

size_t count_voters(const std::vector<RaftMember>& membership) {
  return std::ranges::count(membership, false, &RaftMember::learner);
}

}  // namespace

bool EtcdSupervisor::may_stand_by() const {
  if (rank() < std::max(Policy::kCandidates, most_voters_) || server_.running() || server_.has_data())
    return false;
  return host_.now() - restless_since_.value_or(host_.now()) <
         Policy::kStandByFor + Policy::kJoinStagger * rank();
}

void EtcdSupervisor::look() {
  ask_callers();
  if (halted_) return;
  disk_ = host_.disk_age();
  standing_by_ = may_stand_by();
  answers_.reset();
  fault_.clear();
  std::optional<Quorum> previous = std::exchange(quorum_, std::nullopt);
  if (previous) last_quorum_ = host_.now();  // A loss counts from when it is noticed.
  if (const std::optional<NodeId> suspect = suspect_.exchange(std::nullopt)) {
    if (suspect == self_.id) next_store_check_ = {};
    previous.reset();
    ++endpoint_turn_;
  }
  // Or all nodes of a new cluster would stay with its founder.
  if (previous && voters_at_choice_ < kUsualVoters && count_voters(previous->membership) >= kUsualVoters)
    previous.reset();

  if (server_.running() && !learning_ && !data_is_old() && read_quorum(self_)) {
    check_store();
    if (store_ != StoreCheck::kSound) quorum_.reset();
  }
  if (!quorum_ && previous && previous->endpoint.id != self_.id)
    read_quorum(previous->endpoint, &previous->head);
  if (!quorum_ && !halted_) {
    survey();
    std::vector<Member> serving;
    for (const auto& [id, report] : *answers_) {
      if (report.serving) serving.push_back(nodes_.contains(id) ? nodes_.at(id) : cluster_.node(id));
    }
    for (size_t tried = 0; tried < serving.size() && !quorum_ && !halted_; ++tried) {
      read_quorum(serving[(endpoint_turn_ + tried) % serving.size()]);
    }
    if (quorum_) voters_at_choice_ = count_voters(quorum_->membership);
  }
  if (quorum_ && learning_ && server_.running()) check_store();
}

void EtcdSupervisor::survey() {
  // An old disk may know no node that is still there, and an old cluster file likewise.
  std::map<NodeId, Member> asked = nodes_;
  if (!quorum_) asked.merge(cluster_.members());
  asked.erase(self_.id);
  if (standing_by_) {
    for (const NodeId id : turns() | std::views::drop(Policy::kCandidates)) {
      if (!voters_.contains(id)) asked.erase(id);
    }
  }
  answers_ = host_.survey(asked);
  // A machine that has yet to join may bring a later recovery, of a history that the one in service has left
  // behind. It counts as silent. See journal/decisions/late-machines.md.
  if (quorum_ || last_quorum_ || std::ranges::any_of(*answers_ | std::views::values, &EtcdReport::serving)) {
    std::erase_if(*answers_, [&](const auto& answer) {
      const auto& [id, report] = answer;
      const bool has_joined = nodes_.contains(id) && !(nodes_.at(id).is_new && nodes_.at(id).draining);
      return !has_joined && !report.serving && report.newest_base > newest_base_;
    });
  }
  // Another cluster's disk has other addresses for the file's ids, and so may an old one. Those machines
  // count only for telling which it is.
  std::map<NodeId, Member> elsewhere = quorum_ ? std::map<NodeId, Member>() : cluster_.members();
  std::erase_if(elsewhere, [&](const auto& node) {
    return !asked.contains(node.first) || asked.at(node.first).address() == node.second.address();
  });
  std::map<NodeId, EtcdReport> of_the_file;
  if (!elsewhere.empty()) of_the_file = host_.survey(elsewhere);
  std::vector<EtcdReport> heard;
  if (!quorum_) {
    std::ranges::copy(*answers_ | std::views::values, std::back_inserter(heard));
    std::ranges::copy(of_the_file | std::views::values, std::back_inserter(heard));
    of_the_file.insert(answers_->begin(), answers_->end());
  }
  if (is_outnumbered(copy_.head().identity, cluster_, of_the_file)) {
    server_.stop();
    host_.on_foreign();  // On a full disk it throws, and the next step tries again.
    halted_ = true;
  }

  const uint64_t identity = copy_.head().identity;
  std::erase_if(*answers_, [&](const auto& answer) {
    return identity != 0 && answer.second.identity != 0 && answer.second.identity != identity;
  });
  for (const auto& [id, report] : *answers_) {
    if (identity != 0 && report.identity != 0) newest_base_ = std::max(newest_base_, report.newest_base);
  }
  for (const EtcdReport& report : heard) {
    if (identity == 0 || report.identity != identity || report.revision <= nodes_revision_) continue;
    take_nodes_from(report);
  }
  std::erase_if(*answers_, [&](const auto& answer) {
    return !nodes_.contains(answer.first) && !cluster_.members().contains(answer.first);
  });
}

// Every machine that this node knows of may have been replaced, or its file may be from before the cluster
// grew. The callers only tell it who the members are.
void EtcdSupervisor::ask_callers() {
  const std::map<NodeId, Member> callers = host_.take_callers();
  if (callers.empty()) return;
  const uint64_t identity = copy_.head().identity;
  for (const auto& [id, report] : host_.survey(callers)) {
    if (report.identity == 0 || !report.members.contains(self_.id) ||
        is_listed_elsewhere(self_, report.members))
      continue;
    const bool is_own = identity == 0 ? !server_.has_data() : identity == report.identity;
    if (is_own && !quorum_ && report.revision > nodes_revision_) {
      take_nodes_from(report);
    } else if (identity != 0 && !is_own && quorum_ && report.serving &&
               2 * nodes_.size() < report.members.size()) {
      server_.stop();
      halted_ = true;
      return host_.on_twin(
          fmt::format("this node has founded a cluster of its own, but node {} counts it in a larger one; "
                      "start it with the "
                      "present cluster file, which sets aside what it has saved since",
                      id));
    }
  }
  next_founding_ = host_.now() + Policy::kQuietBeforeFounding;
}

void EtcdSupervisor::tell_later_members() {
  std::map<NodeId, Member> later;
  copy_.read([&](const IndexedCatalog& own) {
    if (nodes_revision_ <= own->revision) return;
    for (const auto& [id, node] : nodes_) {
      if (id != self_.id && (!own->members.contains(id) || is_listed_elsewhere(node, own->members)))
        later[id] = node;
    }
  });
  if (std::exchange(later_members_, later) != later) host_.on_later_members(later);
}

bool EtcdSupervisor::read_quorum(const Member& node, const Catalog* last_head) {
  const Catalog own = copy_.head();  // Before the read, so that the follower can't have passed it.
  Quorum quorum{node};
  std::vector<EtcdMember> members;
  try {
    // In this order: the first read brings the membership up to date, and every member is younger than its
    // node.
    quorum.head = keys_.read(etcd_.list(node, {keys_.metadata()}));
    members = etcd_.members(node);
    const bool is_unchanged = last_head != nullptr && !server_.running() && last_head->revision != 0 &&
                              last_head->revision == quorum.head.revision;
    quorum.head.members =
        is_unchanged ? last_head->members : keys_.read(etcd_.list(node, {keys_.members()})).members;
    if (!accept(node, own, quorum.head)) return false;
  } catch (const Unavailable&) {
    return false;
  } catch (const UnreadableFormat& error) {
    fault_ = error.what();
    return false;
  } catch (const Error& error) {
    if (node.id == self_.id) std::tie(store_, damage_) = std::pair(StoreCheck::kDamaged, error.what());
    return false;
  }
  if (quorum.head.revision != 0) {
    take_nodes_from(quorum.head);
    strangers_.clear();
  }
  voters_.clear();
  for (const EtcdMember& listed : members) {
    RaftMember& member =
        quorum.membership.emplace_back(RaftMember{.id = listed.id, .learner = listed.learner});
    for (const auto& [id, known] : nodes_) {
      if (etcd_peer_address(known) == listed.peer_address) member.node = id;
    }
    if (member.node) voters_.insert(*member.node);
    if (member.node == self_.id) learning_ = member.learner;
    // An earlier release may have asked for the promotion, and left the mark.
    if (member.node == self_.id && node.id == self_.id && !member.learner) server_.expect_promotion();
    // A learner may be sent this member's store.
    if (member.learner && std::exchange(last_learner_, member.id) != member.id) next_store_check_ = {};
  }
  std::ranges::sort(quorum.membership);
  // Only a node itself adds a member at its address. So this shows a successor even while that is down.
  const auto mine = std::ranges::find(quorum.membership, std::optional(self_.id), &RaftMember::node);
  if (mine != quorum.membership.end() && !is_listed_elsewhere(self_, nodes_)) {
    if (node.id == self_.id) own_member_ = mine->id;
    if (own_member_ != 0 && own_member_ != mine->id && !mine->learner &&
        quorum.head.founding == own.founding && own.revision != 0) {
      server_.stop();
      halted_ = true;
      host_.on_twin(
          fmt::format("another machine has joined etcd at {}, so this one has been replaced as node {}",
                      to_string(self_.address()), self_.id));
      return false;
    }
  }
  quorum_ = std::move(quorum);
  fault_.clear();
  return true;
}

bool EtcdSupervisor::accept(const Member& node, const Catalog& own, const Catalog& head) {
  if (head.revision == 0)
    return nodes_revision_ == 0 && own.revision == 0;  // Else another's etcd has the port.
  if (cluster_.excludes(head.identity) || head.lineage.base < newest_base_) return false;
  const Ancestry found = ancestry(own, head);
  if (found == Ancestry::kForeign) return false;
  if (found == Ancestry::kDiverged && (!disk_.known_old || node.id == self_.id)) {
    fault_ = kDiverged;
    return false;
  }
  newest_base_ = head.lineage.base;
  return found == Ancestry::kDescendant || adopt_catalog_of(node, head.founding);
}

bool EtcdSupervisor::adopt_catalog_of(const Member& node, const std::string& founding) {
  const EtcdListing listing = etcd_.list(node, {.prefix = keys_.all(), .timeout = kWholeCatalogTimeout});
  const IndexedCatalog whole(keys_.read(listing));
  if (whole->founding != founding) return false;
  // This node may have been away during the recovery, and be the only one that knows of a revocation.
  CatalogEdit revocations(keys_, whole, listing.term, self_.id);
  for (const User& user : copy_.read([&](const IndexedCatalog& copy) { return later_users(*copy, *whole); }))
    revocations.put(user);
  const Catalog own = copy_.head();
  std::map<NodeId, std::string> certificates;
  if (!own.revoked_machines.empty()) {
    for (const auto& [id, report] : host_.survey(whole->members)) {
      if (!report.certificate.empty()) certificates[id] = report.certificate;
    }
  }
  for (const RevokedMachine& machine : later_revocations(own, *whole, certificates))
    revocations.revoke_machine(machine);
  for (const RevokedMachine& machine : unknown_revocations(own, *whole))
    revocations.defer_revocation(machine);
  if (revocations.writes_wanted() != 0) {
    etcd_.commit(node, revocations.transaction());
    return false;
  }
  if (node.id != self_.id) {  // First, or after a crash the old data would pass for the new catalog's.
    starting_ = false;
    own_member_ = 0;
    server_.set_aside();
  }
  halted_ = !host_.adopt(*whole);
  return !halted_;
}

}  // namespace seamgrid
