// How an `EtcdSupervisor` makes sure of its own store and office, and that no other machine has taken its
// place.

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/log.h"
#include "catalog/history.h"
#include "control/etcd/supervisor.h"

namespace seamgrid {
namespace {

using Policy = MembershipPolicy;

}  // namespace

// Each record has a checksum, and the node's copy shows what is missing.
void EtcdSupervisor::check_store() {
  if (store_ != StoreCheck::kPending && host_.now() < next_store_check_) return;
  try {
    const Catalog whole = keys_.read(
        etcd_.list(self_, {.prefix = keys_.all(), .local = true, .timeout = kWholeCatalogTimeout}));
    if (learning_ && whole.revision < joined_at_revision_) return;
    const uint64_t copys_revision = copy_.read([&](const IndexedCatalog& copy) {
      check_records_agree(*copy, whole);
      return copy->revision;
    });
    if (store_ == StoreCheck::kPending && !is_vouched_for(whole, copys_revision)) return;
    store_ = StoreCheck::kSound;
  } catch (const Unavailable&) {
    return;
  } catch (const Error& error) {
    store_ = StoreCheck::kDamaged;
    damage_ = error.what();
  }
  next_store_check_ = host_.now() + Policy::kStoreCheckPeriod;
}

// Damage can make a record vanish, and a copy can't miss what it never had. So a store that is ahead of the
// copy waits for the follower to catch up through another node, or for another voter's store to agree. A
// learner's may have come from that very store.
bool EtcdSupervisor::is_vouched_for(const Catalog& store, uint64_t copys_revision) {
  if (found_revision_ == 0) found_revision_ = store.revision;
  if (copys_revision >= found_revision_) return true;
  if (learning_) return false;
  bool is_alone = true;
  std::string doubt;
  for (const RaftMember& member : quorum_->membership) {
    if (member.learner || !member.node || member.node == self_.id) continue;
    is_alone = false;
    try {
      const Member& voter = nodes_.at(*member.node);
      if (!etcd_.has_leader(voter)) continue;
      const Catalog other = keys_.read(
          etcd_.list(voter, {.prefix = keys_.all(), .local = true, .timeout = kWholeCatalogTimeout}));
      if (other.revision < found_revision_) continue;
      check_records_agree(other, store);
      return true;
    } catch (const Unavailable&) {
      continue;
    } catch (const Error&) {
      doubt = fmt::format(
          "its etcd's store differs from node {}'s; start the other nodes, or run `seamgrid recover`",
          *member.node);
    }
  }
  fault_ = doubt;
  return is_alone;
}

// Raft's heartbeats are small, so a leader whose large packets are lost keeps its office, and answers reads.
// A stuck disk would stop those too. Only its end lets the others elect one of themselves.
bool EtcdSupervisor::leads_in_vain() {
  const auto ask = [](const auto& question) -> decltype(question()) {
    try {
      return question();
    } catch (const Unavailable&) {
      return {};
    }
  };
  const bool serves = quorum_ && quorum_->endpoint.id == self_.id;
  const uint64_t entry = serves ? ask([&] { return etcd_.first_uncommitted(self_); }) : 0;
  if (std::exchange(awaited_entry_, entry) != entry) awaited_since_ = host_.now();
  if (entry == 0 || host_.now() - awaited_since_ < Policy::kStuckAfter) return false;
  const std::vector<RaftMember>& members = quorum_->membership;
  const size_t others = std::ranges::count_if(members, [&](const RaftMember& member) {
    return !member.learner && member.node && member.node != self_.id &&
           ask([&] { return etcd_.has_leader(nodes_.at(*member.node)); });
  });
  if (others < majority_of(std::ranges::count(members, false, &RaftMember::learner))) return false;
  log_warning("etcd: the others hear this leader, but get none of its writes; check the network's MTU");
  return true;
}

// A machine that hung may wake after its name has gone to another. It may still find itself under that name,
// so another node must look. False if that one didn't answer, or found the other machine.
bool EtcdSupervisor::rule_out_twin() {
  if (host_.now() < next_twin_check_) return true;
  std::vector<Member> witnesses;
  if (answers_) {
    for (const NodeId id : *answers_ | std::views::keys) {
      if (nodes_.contains(id)) witnesses.push_back(nodes_.at(id));
    }
  } else if (quorum_ && quorum_->endpoint.id != self_.id) {
    witnesses.push_back(quorum_->endpoint);
  }
  if (witnesses.empty()) return true;
  const Member& witness = witnesses[(self_.id + witness_turn_++) % witnesses.size()];
  const std::optional<EtcdReport> report = host_.look_for_self(witness);
  if (!report) return false;
  next_twin_check_ = host_.now() + Policy::kTwinCheckPeriod;
  const auto listed = report->members.find(self_.id);
  if (report->found_instance == 0 || report->found_instance == instance_ || listed == report->members.end() ||
      listed->second.address() != self_.address()) {
    return true;
  }
  server_.stop();
  halted_ = true;
  host_.on_twin(fmt::format("node {} reaches another machine at {}, so this one has been replaced as node {}",
                            witness.id, to_string(self_.address()), self_.id));
  return false;
}

}  // namespace seamgrid
