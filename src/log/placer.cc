#include "log/placer.h"

#include "base/error.h"
#include "base/log.h"

namespace seamgrid::roundlog {

bool Placer::is_at_home() { return cluster_.identity != 0 && store_.node().cluster == cluster_.identity; }

Replica* Placer::find(StreamId stream) { return is_at_home() ? store_.find(stream) : nullptr; }

void Placer::place(StreamId stream, const Placement& placement) {
  Replica* replica = find(stream);
  if (replica != nullptr && !take_token(*replica, placement.token)) replica = nullptr;
  if (replica != nullptr) return place_copy(*replica, placement);
  if (!placement.has(options_.self)) {
    if (const Replica* displaced = find(stream))
      store_.give_up(*displaced);  // Another history's, of that id.
    return remove(stream);
  }
  if (!current_revision_) {
    unplaced_[stream] = placement;
    return;
  }
  // The catalog didn't give this node the stream when this run began, so no earlier vote can matter.
  adopt(stream, placement, placement.version > *current_revision_ ? Standing::kVoter : Standing::kLost);
}

void Placer::remove(StreamId stream) {
  unplaced_.erase(stream);
  if (!is_at_home()) return;
  forget(stream);
  if (Replica* replica = store_.find(stream)) {
    store_.drop(*replica);
    parts_.peers.part();
  }
}

void Placer::renumber(StreamId from, StreamId to) {
  Replica& replica = *find(from);
  forget(from);
  unplaced_.erase(to);
  store_.renumber(replica, to);
  take_up(replica);
}

void Placer::forget(StreamId stream) {
  parts_.left_out.forget(stream);
  parts_.abandonment.forget(stream);
  parts_.rejoin.forget(stream);
  parts_.held_probes.forget(stream);
  parts_.anti_entropy.forget(stream);
}

void Placer::catalog_is_current(uint64_t revision) {
  if (current_revision_) return;
  current_revision_ = revision;
  parts_.rejoin.catalog_is_current();
  const Standing standing = store_.node().knows_all_streams ? Standing::kRestarted : Standing::kLost;
  for (const auto& [stream, placement] : std::exchange(unplaced_, {}))
    adopt(stream, placement, placement.version > revision ? Standing::kVoter : standing);
  SG_CHECK(unplaced_.empty());
  note_all_streams_known();
  store_.note_all_placed();
}

void Placer::take_up(Replica& replica) {
  parts_.peers.meet(replica.votes.placement);
  parts_.anti_entropy.on_new_placement(replica.id);
  if (is_newcomer(replica.votes.placement, options_.self)) parts_.anti_entropy.announce(replica);
  if (replica.standing != Standing::kVoter) parts_.held_probes.expect(replica.id);
  parts_.rejoin.begin(replica);
  store_.note_change(replica);
}

void Placer::learn_placement(Replica& replica, const Placement& placement) {
  if (placement.version <= replica.votes.placement.version || disputes(replica, placement)) return;
  if (placement.has(options_.self)) parts_.left_out.forget(replica.id);
  if (replica.end() != 0 && placement.replicas != replica.holders())
    replica.votes.earlier_replicas = replica.holders();
  SG_CHECK(placement.token == replica.votes.placement.token);
  replica.votes.placement = placement;
  parts_.peers.part();
  store_.save_state(replica);
  take_up(replica);
}

bool Placer::is_past_unknown_recovery(const Replica& replica, const Placement& placement) const {
  constexpr uint64_t kLeastLeap = uint64_t{1} << 32;  // Of `recovery_base`.
  return placement.version >=
         std::max(replica.votes.placement.version, cluster_.recovered_until) + kLeastLeap;
}

void Placer::on_old_disk(bool may_have_twin) {
  store_.distrust();
  parts_.rejoin.distrust_votes(may_have_twin);
  if (current_revision_) note_all_streams_known();
}

void Placer::place_copy(Replica& replica, const Placement& placement) {
  Votes& votes = replica.votes;
  if (placement.version < votes.placement.version) {
    // A catalog that only lags never has a recovery between its record and the journal's.
    if (votes.placement.version > cluster_.recovered_until || votes.missed_by >= cluster_.recovered_until)
      return;
    log_error("the catalog lacks a move of stream {}, which waits for `seamgrid recover`", replica.id);
    votes.missed_by = cluster_.recovered_until;
    return store_.save_state(replica);
  }
  if (disputes(replica, placement)) return;
  Blob label = host_.label_of(replica.id);
  if (label.size() != 0 && std::exchange(replica.label, label) != label) store_.save_state(replica);
  learn_placement(replica, placement);
  if (!placement.has(options_.self)) parts_.left_out.begin(replica, cluster_.recovered_until);
}

bool Placer::disputes(const Replica& replica, const Placement& later) const {
  return parts_.learner.is_missed(replica) && later.version >= replica.votes.missed_by;
}

bool Placer::take_token(Replica& replica, Token token) {
  Token& held = replica.votes.placement.token;
  if (held != 0 || token == 0) return held == token;
  held = token;
  store_.save_state(replica);
  return true;
}

void Placer::adopt(StreamId stream, const Placement& placement, Standing standing) {
  if (const Replica* displaced = store_.find(stream)) {
    log_warning("the journal's stream {} isn't the catalog's; this node will copy the catalog's", stream);
    store_.give_up(*displaced);
    remove(stream);
    standing = Standing::kLost;
  }
  // A recovery may bring back a stream that this disk, or the catalog that this run first read, never had.
  if (placement.version <= cluster_.recovered_until) standing = Standing::kLost;
  const bool is_opening = standing == Standing::kVoter && placement.version == stream;
  // Another machine may have this node's name, and its vote.
  if (standing == Standing::kVoter && placement.members().size() > 1 && !parts_.peers.is_answered())
    standing = Standing::kRestarted;
  Replica& replica = store_.create(stream, placement, standing, host_.label_of(stream));
  parts_.learner.note_checked(replica, cluster_.recovered_until);
  if (is_opening) replica.opened_at = host_.now();
  take_up(replica);
  if (placement.version != stream) parts_.repair.request(replica);
}

void Placer::note_all_streams_known() {
  if (!std::exchange(store_.node().knows_all_streams, true)) store_.save_node();
}

}  // namespace seamgrid::roundlog
