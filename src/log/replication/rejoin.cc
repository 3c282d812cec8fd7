#include "log/replication/rejoin.h"

#include "base/hash.h"

namespace seamgrid::roundlog {
namespace {

constexpr int kIncarnationBits = 20;

bool is_blank(const Summary& summary) {
  return summary.accepted == Epoch{} && summary.end.index == 0 &&
         summary.cursor.value_or(CursorCopy{}).version == CursorVersion{};
}

}  // namespace

void Rejoin::begin(Replica& replica) {
  forget(replica.id);
  if (replica.standing == Standing::kVoter || !replica.votes.placement.has(options_.self)) return;
  inquire(replica, attempts_[replica.id] = {fresh_nonce()});
  advance(replica);
}

uint64_t Rejoin::fresh_nonce() { return checksum({}, checksum({}, options_.run) + nonces_++); }

void Rejoin::retry(Replica& replica) {
  const auto attempt = attempts_.find(replica.id);
  if (attempt == attempts_.end()) return;
  std::erase_if(attempt->second.testimonies,
                [&](const auto& given) { return peers_.is_absent(given.first); });
  inquire(replica, attempt->second);
  advance(replica);
}

void Rejoin::inquire(const Replica& replica, const Attempt& attempt) {
  for (const NodeId node : replica.votes.placement.members()) {
    if (node == options_.self || peers_.is_absent(node)) continue;
    host_.send_to_peer(node, Inquire{replica.id, attempt.nonce, attempt.incarnation});
  }
}

void Rejoin::on_inquire(NodeId from, const Inquire& inquire) {
  Replica* replica = store_.find(inquire.stream);
  if (replica == nullptr) return;
  if (replica->votes.incarnations.raise(from, inquire.incarnation)) store_.save_state(*replica);
  Testimony testimony{inquire.stream, inquire.nonce, replica->full_summary(), peers_.witnessed(from)};
  for (const NodeId node : replica->votes.placement.members()) {
    if (peers_.is_absent(node)) testimony.unheard.push_back(node);
  }
  store_.when_saved(*replica, [this, from, testimony] { host_.send_to_peer(from, testimony); });
}

void Rejoin::on_testimony(NodeId from, Replica& replica, const Testimony& testimony) {
  const auto attempt = attempts_.find(replica.id);
  if (attempt == attempts_.end() || attempt->second.nonce != testimony.nonce) return;
  attempt->second.testimonies[from] = testimony;
  advance(replica);
}

/// Whether the testimony covers every quorum that this replica may have been part of.
bool Rejoin::suffices(const Replica& replica, const Attempt& attempt) const {
  // During a move each quorum has a majority of the old replicas, so they are enough, even for a newcomer.
  // But only the catalog can say that the move hadn't ended when this node last voted.
  if (!replica.votes.placement.moving_to.empty() && !catalog_is_current_) return false;
  const std::vector<NodeId>& list = replica.votes.placement.replicas;
  const size_t majority = list.size() / 2 + 1;
  const size_t needed = list.size() - majority + 1;  // So many meet every majority.
  const auto absent_to_all = [&](NodeId node) {
    const auto misses = [&](const auto& given) { return contains(given.second.unheard, node); };
    return peers_.is_absent(node) && std::ranges::all_of(attempt.testimonies, misses);
  };

  size_t answered = contains(list, options_.self) ? 1 : 0;
  size_t voters = 0;
  size_t whole = answered;
  bool blank = is_blank(replica.full_summary());
  bool rest_are_absent = true;
  for (const NodeId node : list) {
    if (node == options_.self) continue;
    const auto given = attempt.testimonies.find(node);
    if (given == attempt.testimonies.end()) {
      rest_are_absent &= absent_to_all(node);
      continue;
    }
    const Summary& summary = given->second.summary;
    answered++;
    voters += summary.standing == Standing::kVoter ? 1 : 0;
    whole += summary.standing != Standing::kLost ? 1 : 0;
    blank &= is_blank(summary);
  }
  if (voters >= needed) return true;
  // No better evidence can be had, as after a power loss everywhere, and a majority says so itself.
  if (replica.standing == Standing::kRestarted && whole >= needed && answered >= majority &&
      rest_are_absent) {
    return true;
  }
  return answered == list.size() && blank;
}

void Rejoin::advance(Replica& replica) {
  const auto found = attempts_.find(replica.id);
  if (found == attempts_.end()) return;
  Attempt& attempt = found->second;
  Votes& votes = replica.votes;
  // A witness that has rejoined since it spoke may have forgotten this replica's new incarnation.
  std::erase_if(attempt.testimonies, [&](const auto& given) {
    return given.second.summary.incarnations.of(given.first) < votes.incarnations.of(given.first);
  });
  if (!suffices(replica, attempt)) return;
  // The witnesses needn't know the incarnations taken under other placements, so each has its own range.
  const Incarnation last = std::max(votes.incarnations.of(options_.self),
                                    (votes.placement.version - replica.id) << kIncarnationBits);
  if (attempt.incarnation == 0 || attempt.incarnation < last) {
    attempt = {fresh_nonce(), last + 1};
    votes.incarnations.raise(options_.self, attempt.incarnation);
    inquire(replica, attempt);
    return advance(replica);
  }

  const Summary* best = nullptr;
  NodeId source = 0;
  for (const auto& [node, testimony] : attempt.testimonies) {
    const Summary& other = testimony.summary;
    const auto key = [](const Summary& summary) { return std::tie(summary.accepted, summary.end.index); };
    if (is_behind(replica, other) && (best == nullptr || key(other) > key(*best))) {
      best = &other;
      source = node;
    }
  }
  if (best != nullptr) return repair_.request(replica, source);

  attempts_.erase(found);
  replica.standing = Standing::kVoter;
  store_.save_state(replica);
  store_.note_change(replica);
}

}  // namespace seamgrid::roundlog
