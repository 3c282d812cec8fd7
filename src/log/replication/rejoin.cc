#include "log/replication/rejoin.h"

#include "base/hash.h"
#include "base/log.h"

namespace seamgrid::roundlog {
namespace {

constexpr int kIncarnationBits = 20;
/// About 10 s. The source may have gone back since it answered.
constexpr uint32_t kRetriesPerRequestWhileCopying = 64;
// A node that returns asks about its streams in turns, a retry apart, for up to 2 s. A busy peer takes long
// to get over hundreds of questions at once. See journal/decisions/returns.md.
constexpr size_t kStreamsPerTurn = 48;
constexpr size_t kMostTurns = 13;

}  // namespace

void Rejoin::begin(Replica& replica) {
  attempts_.erase(replica.id);
  if (replica.standing == Standing::kVoter || !replica.votes.placement.has(options_.self)) return;
  if (attempts_.empty()) also_rejoining_.clear();
  const auto turn = static_cast<uint32_t>(attempts_.size() / kStreamsPerTurn % kMostTurns);
  ask_afresh(replica, attempts_[replica.id] = {.retries_until_its_turn = turn});
  advance(replica);
}

void Rejoin::ask_afresh(const Replica& replica, Attempt& attempt) {
  attempt.nonce = fresh_nonce();
  attempt.released = replica.votes.released;
  attempt.first = replica.first();
  attempt.first_round = replica.start().position().round;
  attempt.end = replica.end();
  attempt.writers = {replica.votes.accepted, replica.votes.cursor.version.epoch};
  attempt.responses.clear();
  send_requests(replica, attempt);
}

void Rejoin::stop_voting(Replica& replica) {
  if (replica.standing != Standing::kVoter) return;
  replica.standing = Standing::kRestarted;
  store_.note_change(replica);
  begin(replica);
}

void Rejoin::on_cursor_lost(Replica& replica) { stop_voting(replica); }

std::vector<NodeId> Rejoin::witnesses(const Replica& replica, const Attempt& attempt) {
  std::vector<NodeId> nodes = replica.votes.placement.members();
  nodes.insert(nodes.end(), attempt.former_holders.begin(), attempt.former_holders.end());
  return nodes;
}

void Rejoin::forget(StreamId stream) {
  attempts_.erase(stream);
  on_disks_word_.erase(stream);
}

void Rejoin::distrust_votes(bool all) {
  for (const auto& [stream, replica] : store_.replicas()) {
    if (all && replica.standing == Standing::kVoter) on_disks_word_.insert(stream);
  }
  for (const StreamId stream : std::exchange(on_disks_word_, {})) {
    Replica& replica = *store_.find(stream);
    replica.standing = Standing::kLost;
    store_.save_state(replica);
    store_.note_change(replica);
    begin(replica);
  }
}

uint64_t Rejoin::fresh_nonce() { return checksum({}, checksum({}, options_.run) + nonces_++); }

void Rejoin::retry(Replica& replica) {
  const auto attempt = attempts_.find(replica.id);
  if (attempt == attempts_.end()) return;
  if (uint32_t& left = attempt->second.retries_until_its_turn; left != 0) left--;
  // While it copies what voters have named, later answers would only move its goal, and crowd out the copies.
  const bool asks = !std::exchange(attempt->second.is_copying, false) ||
                    ++attempt->second.quiet_retries % kRetriesPerRequestWhileCopying == 0;
  if (asks) count_unanswered(replica, attempt->second);
  std::erase_if(attempt->second.responses, [&](const auto& given) {
    return peers_.is_absent(given.first) || attempt->second.unanswered[given.first] >= kMostUnanswered;
  });
  if (asks) send_requests(replica, attempt->second);
  if (store_.stranded().contains(replica.id)) repair_.request(replica);
  advance(replica);
}

void Rejoin::count_unanswered(const Replica& replica, Attempt& attempt) const {
  const std::vector<NodeId> answered = std::exchange(attempt.lately_answered, {});
  const auto has_answered = [&](NodeId node) { return node == options_.self || contains(answered, node); };
  const Placement& placement = replica.votes.placement;
  if (!is_majority(placement.replicas, has_answered)) return;
  for (const NodeId node : witnesses(replica, attempt))
    attempt.unanswered[node] += has_answered(node) ? 0 : 1;
}

bool Rejoin::can_be_spared(const Replica& replica) const {
  const Placement& placement = replica.votes.placement;
  const size_t voters = std::ranges::count_if(placement.replicas, [&](NodeId node) {
    return node != options_.self && !peers_.is_absent(node) && !also_rejoining_.contains(node);
  });
  return replica.standing == Standing::kRestarted && placement.moving_to.empty() &&
         2 * voters > placement.replicas.size() + 2;
}

void Rejoin::send_requests(const Replica& replica, const Attempt& attempt) {
  if (attempt.retries_until_its_turn != 0 && can_be_spared(replica)) return;
  for (const NodeId node : witnesses(replica, attempt)) {
    if (node == options_.self || peers_.is_absent(node)) continue;
    peers_.send(node,
                RecoveryRequest{replica.id, attempt.nonce, attempt.incarnation, replica.votes.placement.token,
                                peers_.witnessed(node), std::nullopt, attempt.accepts_losses});
  }
}

void Rejoin::on_request(NodeId from, const RecoveryRequest& request, bool is_unused, bool is_disk_stuck) {
  Replica* replica = store_.find(request.stream);
  if (replica == nullptr) return;
  if (replica->votes.incarnations.raise(from, request.incarnation)) store_.save_state(*replica);
  RecoveryResponse response{request.stream, request.nonce, replica->full_summary(), peers_.witnessed(from)};
  response.is_unused = is_unused;
  response.known_old = store_.node().known_old;
  response.found_old_at = store_.node().found_old_at;
  for (const NodeId node : replica->votes.placement.members()) {
    if (peers_.is_absent(node)) response.unheard.push_back(node);
  }
  if (request.mark_wanted && *request.mark_wanted >= replica->first())
    response.mark = replica->mark_at(std::min(*request.mark_wanted, replica->end()));
  if (is_disk_stuck && request.accepts_losses) {
    // It can save no promise, but its rounds may be the only ones. So it speaks as one that forgets.
    response.summary.standing = Standing::kLost;
    return peers_.send(from, response);
  }
  store_.when_saved(*replica, [this, from, response] { peers_.send(from, response); });
}

void Rejoin::on_response(NodeId from, Replica& replica, const RecoveryResponse& response) {
  const auto attempt = attempts_.find(replica.id);
  if (attempt == attempts_.end() || attempt->second.nonce != response.nonce) return;
  // Another history may have given it a higher incarnation, and its word counts only once it has outgrown
  // that.
  if (response.summary.incarnations.of(from) < replica.votes.incarnations.of(from))
    peers_.send(from, Gossip{replica.id, replica.summary(), UINT32_MAX});
  attempt->second.responses[from] = response;
  if (response.summary.standing != Standing::kVoter) also_rejoining_.insert(from);
  if (response.known_old && attempt->second.incarnation == 0) attempt->second.old_disks.insert(from);
  attempt->second.answered.insert(from);
  attempt->second.lately_answered.push_back(from);
  attempt->second.unanswered[from] = 0;
  advance(replica);
}

NodeId Rejoin::spread(const Replica& replica, const Attempt& attempt, NodeId best) {
  const auto history = [](const Summary& log) {
    return std::tie(log.standing, log.accepted, log.resumption);
  };
  std::vector<NodeId> nodes;
  for (const auto& [node, response] : attempt.responses) {
    const Summary& other = response.summary;
    if (history(other) == history(attempt.responses.at(best).summary) && other.commit.index > replica.end() &&
        !replica.contradicts(other))
      nodes.push_back(node);
  }
  return nodes.empty() ? best : nodes[checksum({}, replica.id + attempt.nonce) % nodes.size()];
}

bool Rejoin::gather_bytes(Replica& replica, Attempt& attempt) {
  if (!replica.lacks_bytes()) return true;
  const std::vector<NodeId> lackers = filler_.lackers(replica);
  attempt.is_at_odds = tally(replica, attempt).answered == replica.votes.placement.replicas.size() &&
                       std::ranges::all_of(attempt.responses,
                                           [&](const auto& given) { return contains(lackers, given.first); });
  attempt.is_copying = lackers.empty() && has_enough_voters(replica, attempt);
  if (attempt.is_at_odds && attempt.accepts_losses) {
    // The log keeps its end, so no second history begins. Its cursor is found to be lost, if it needs these.
    const Round lost_until = replica.slot(replica.first_thin()).extent.end().round;
    if (!std::exchange(attempt.gave_up_rounds, true)) {
      log_warning("no node has some rounds of stream {} before {}", replica.id, lost_until);
      store_.keep_copy();
    }
    store_.make_room(replica, lost_until);
    if (!replica.lacks_bytes()) return true;
  }
  filler_.request_for_vote(replica, attempt.former_holders, !has_enough_voters(replica, attempt));
  return false;
}

void Rejoin::advance(Replica& replica) {
  const auto found = attempts_.find(replica.id);
  if (found == attempts_.end()) return;
  Attempt& attempt = found->second;
  Votes& votes = replica.votes;
  // A witness that has rejoined since it spoke may have forgotten this replica's new incarnation.
  std::erase_if(attempt.responses, [&](const auto& given) {
    return given.second.summary.incarnations.of(given.first) < votes.incarnations.of(given.first);
  });
  if (is_undecided(replica) && tally(replica, attempt).answered == votes.placement.replicas.size())
    choose_owners(replica, attempt);
  if (!suffices(replica, attempt)) return;
  // The witnesses needn't know the incarnations taken under other placements, so each has its own range.
  const Incarnation last = std::max(votes.incarnations.of(options_.self),
                                    (votes.placement.version - replica.id) << kIncarnationBits);
  if (attempt.incarnation == 0 || attempt.incarnation < last) {
    if (defers_to_voters(replica, attempt)) give_up_claims(replica, attempt);
    attempt.incarnation = last + 1;
    votes.incarnations.raise(options_.self, attempt.incarnation);
    ask_afresh(replica, attempt);
    return advance(replica);
  }
  if (has_enough_voters(replica, attempt)) {
    std::vector<Summary> voters = answers(replica);
    std::erase_if(voters, [](const Summary& other) { return other.standing != Standing::kVoter; });
    if (yield_to_owners_of(voters, attempt.writers, replica)) {
      store_.save_state(replica);
      return ask_afresh(replica, attempt);  // So that it takes their cursor.
    }
  }
  attempt.is_at_odds = voters_went_on(replica, attempt);
  if (attempt.is_at_odds) {
    if (!attempt.accepts_losses) return;
    discard(replica, attempt);
    return advance(replica);
  }

  const Summary* best = nullptr;
  NodeId source = 0;
  for (const auto& [node, response] : attempt.responses) {
    const Summary& other = response.summary;
    const auto key = [&](const Summary& summary) {
      const Mark history = attempt.accepts_losses ? summary.commit : Mark{};  // As in `on_fork`.
      const bool leads = attempt.accepts_losses && summary.standing == Standing::kVoter;
      return std::tuple(leads, history.index, history.hash, summary.accepted, summary.end.index);
    };
    if (!heeds(replica, other)) continue;
    if (replica.contradicts(other)) {
      if (other.standing != Standing::kLost || outlasts(other, replica.summary())) return;  // One must yield.
    } else if (other.end.index >= replica.commit() && is_behind(replica, other) &&
               (best == nullptr || key(other) > key(*best))) {
      best = &other;
      source = node;
    }
  }
  const bool by_voters = has_enough_voters(replica, attempt);
  attempt.is_copying = best != nullptr && by_voters;
  if (best != nullptr) return repair_.request(replica, by_voters ? spread(replica, attempt, source) : source);
  if (!gather_bytes(replica, attempt)) return;
  // Only answers from after a release can show that its cursor is lost, and it may have come with the copy.
  const Progress read = std::max(votes.cursor.cursor.progress, attempt.released);
  if (read < votes.released ||
      std::max(read.first_needed, attempt.first_round) < replica.start().position().round) {
    ask_afresh(replica, attempt);
    return advance(replica);
  }

  const Checkpoint end = replica.checkpoint_at(replica.end());
  const auto is_past_end = [&] {
    return !by_voters && !end.closed && votes.cursor.cursor.progress.position > end.position();
  };
  attempt.is_at_odds = has_lost_cursor(replica, attempt) || is_past_end();
  if (attempt.is_at_odds && !attempt.accepts_losses) return;
  const bool lacks_unread = attempt.is_at_odds && read.first_needed < replica.start().position().round;
  if (lacks_unread && !attempt.gave_up_rounds && has_fuller_peer(replica, attempt, read.first_needed)) {
    discard(replica, attempt);
    return advance(replica);
  }
  if (lacks_unread || votes.cursor.cursor.progress < attempt.released)
    restart_cursor(replica, votes.released);
  note_past(replica, attempt);
  if (!by_voters && replica.commit() != replica.end()) votes.resumed_tails[end.mark.index] = end.mark.hash;
  if (is_past_end()) skip_to_cursor(replica);
  const bool is_settled =
      attempt.accepts_losses && tally(replica, attempt).answered == votes.placement.replicas.size();
  if (!by_voters && !is_settled && replica.standing == Standing::kRestarted)
    on_disks_word_.insert(replica.id);
  votes.resumption = resumption_after(replica, attempt);
  votes.copied = replica.awaits_all = false;
  store_.drop_stranded(replica.id);
  attempts_.erase(found);
  replica.standing = Standing::kVoter;
  replica.awaits_outcome = false;
  store_.save_state(replica);
  store_.note_change(replica);
}

}  // namespace seamgrid::roundlog
