// What a rejoining replica does when disks have gone back, so that its stream may have two histories.

#include "base/log.h"
#include "log/replication/rejoin.h"

namespace seamgrid::roundlog {

/// An owner writes only after a quorum's promise, and `voters` meet every quorum. So if they all lack that
/// promise, their disks have gone back. Unless this replica has more to give them, their clients go on.
bool Rejoin::yield_to_owners_of(const std::vector<Summary>& voters, const std::array<Epoch, 2>& when_asked,
                                Replica& replica) {
  Epoch promised;
  Index commit = 0;
  CursorCopy cursor;
  for (const Summary& other : voters) {
    promised = std::max(promised, other.promised);
    commit = std::max(commit, other.commit.index);
    if (!other.cursor || replica.contradicts(other)) return false;
    const Epoch claimed = std::max(cursor.promised, other.cursor->promised);
    if (other.cursor->version > cursor.version) cursor = *other.cursor;
    cursor.promised = claimed;
  }
  const auto is_forgotten = [&](const Epoch& own, const Epoch& theirs) {
    return own > theirs && own.owner != theirs.owner && std::ranges::count(when_asked, own) != 0;
  };
  Votes& votes = replica.votes;
  if (commit < replica.end()) return false;
  const bool drops_producer = is_forgotten(votes.accepted, promised);
  const bool drops_consumer =
      is_forgotten(votes.cursor.version.epoch, cursor.promised) &&
      std::max(votes.released, votes.cursor.cursor.progress) <= cursor.cursor.progress;
  if (drops_producer) std::tie(votes.promised, votes.accepted) = std::pair(promised, Epoch{});
  if (drops_consumer)
    std::tie(votes.cursor.promised, votes.cursor.version) = std::pair(cursor.promised, CursorVersion{});
  return drops_producer || drops_consumer;
}

bool outlasts(const Summary& one, const Summary& other) {
  return std::tie(one.commit.index, one.commit.hash) > std::tie(other.commit.index, other.commit.hash);
}

bool Rejoin::is_continued(const Replica& replica, const Summary& source) const {
  if (replica.is_continued_by(source)) return true;
  const auto attempt = attempts_.find(replica.id);
  return attempt != attempts_.end() && std::ranges::any_of(attempt->second.responses, [&](const auto& given) {
           const Summary& other = given.second.summary;
           return other.standing != Standing::kLost && other.resumption == source.resumption &&
                  replica.is_continued_by(other);
         });
}

bool Rejoin::take_news_of_old_disks(const Replica& replica) {
  const auto attempt = attempts_.find(replica.id);
  if (attempt == attempts_.end()) return false;
  const std::set<NodeId> old_disks = std::exchange(attempt->second.old_disks, {});
  return replica.votes.placement.has_quorum([&](NodeId node) { return old_disks.contains(node); });
}

void Rejoin::on_fork(Replica& replica, const Summary& other) {
  if (!heeds(replica, other)) return;
  stop_voting(replica);
  const auto found = attempts_.find(replica.id);
  if (found == attempts_.end()) return;
  Attempt& attempt = found->second;
  // A voter hears out neither a lost replica, nor one that has released more than it has. So its history goes
  // on.
  const bool is_unheard =
      other.standing == Standing::kVoter && other.commit_round != 0 &&
      std::max(replica.votes.released.position.round, replica.start().position().round) > other.commit_round;
  const bool yields = replica.standing == Standing::kLost && tally(replica, attempt).voters != 0
                          ? other.standing == Standing::kVoter &&
                                (attempt.accepts_losses || defers_to_voters(replica, attempt))
                          : attempt.accepts_losses && (is_unheard || outlasts(other, replica.summary()));
  if (yields) {
    discard(replica, attempt);
  } else if (replica.standing != Standing::kLost && !std::exchange(attempt.forked, true)) {
    log_error("stream {} has two histories, and waits for `seamgrid recover`", replica.id);
  }
}

/// Generations go back with the disks, so they don't say whose history goes on. Only a replica that is behind
/// no other of its own history leaps, so the order within that stays.
void Rejoin::choose_owners(Replica& replica, const Attempt& attempt) {
  Votes& votes = replica.votes;
  CursorCopy& cursor = votes.cursor;
  struct Contest {
    bool is_outranked = false;  ///< By another history's owner.
    bool leads = true;
  } writing, reading;
  bool yields = false;
  for (const auto& [node, response] : attempt.responses) {
    const Summary& other = response.summary;
    const CursorCopy theirs = other.cursor.value_or(CursorCopy{});
    const bool is_intact = other.standing != Standing::kLost && !response.known_old && other.resumption;
    const bool goes_on = outlasts(other, replica.summary());
    if (is_intact && other.resumption < votes.opened_under && other.promised.owner != votes.promised.owner) {
      writing.is_outranked |= other.promised > votes.promised;
      writing.leads &= !goes_on && other.end.index <= replica.commit();
      yields |= goes_on && !replica.holds(other.commit);
    } else {
      writing.leads &= other.promised <= votes.promised && !is_behind(replica, other);
    }
    if (is_intact && other.resumption < votes.claimed_under &&
        theirs.promised.owner != cursor.promised.owner) {
      reading.is_outranked |= theirs.promised > cursor.promised;
    } else {
      reading.leads &= theirs.promised <= cursor.promised && theirs.version <= cursor.version;
    }
    reading.leads &= !goes_on && std::max(other.released, theirs.cursor.progress) <= cursor.cursor.progress;
  }
  const auto leap = [&](const Contest& contest, Epoch& promised, Epoch& accepted) {
    if (!contest.is_outranked || !contest.leads || promised.owner == 0 || !promised.same_owner(accepted))
      return;
    accepted.generation = promised.generation += kGenerationLeap;
    votes.leapt_owners.push_back(promised.owner);
    store_.save_state(replica);
  };
  leap(writing, votes.promised, votes.accepted);
  leap(reading, cursor.promised, cursor.version.epoch);
  if (!yields || !attempt.accepts_losses) return;
  votes.promised = votes.accepted = {};
  store_.save_state(replica);
}

/// The voters have all that was ever acknowledged, so it needs to keep only the entries that spare it
/// copying.
void Rejoin::give_up_claims(Replica& replica, const Attempt& attempt) {
  Index end = 0;
  Round first_needed = 0;
  for (const auto& [node, response] : attempt.responses) {
    if (response.summary.standing != Standing::kVoter) continue;
    end = std::max(end, response.summary.end.index);
    first_needed =
        std::max(first_needed, response.summary.cursor.value_or(CursorCopy{}).cursor.progress.first_needed);
  }
  if (replica.commit() > end) store_.keep_copy();
  replica.votes = replica.votes.without_claims();
  replica.peers_commit = {};
  store_.truncate(replica, replica.commit());
  store_.drop_stranded(replica.id);
  if (replica.commit() > end || replica.start().position().round > first_needed)
    store_.restart_at(replica, {});
  store_.save_state(replica);
}

void Rejoin::discard(Replica& replica, Attempt& attempt) {
  log_warning("stream {} goes on from other rounds than this node's; it will copy them", replica.id);
  store_.keep_copy();
  const Epoch promised = replica.votes.promised;
  replica.votes = replica.votes.without_claims();
  if (!attempt.accepts_losses) replica.votes.promised = promised;  // A history's producer goes with it.
  replica.standing = Standing::kLost;
  replica.peers_commit = {};
  store_.drop_stranded(replica.id);
  store_.restart_at(replica, {});
  store_.save_state(replica);
  attempt.forked = false;
  attempt.incarnation = 0;  // So that it asks again for what it has just dropped.
}

bool Rejoin::has_lost_cursor(const Replica& replica, const Attempt& attempt) const {
  const CursorCopy* latest = &replica.votes.cursor;
  for (const auto& [node, response] : attempt.responses) {
    const std::optional<CursorCopy>& other = response.summary.cursor;
    if (heeds(replica, response.summary) && other && other->version > latest->version) latest = &*other;
  }
  const Progress& progress = latest->cursor.progress;
  return progress < attempt.released || progress.first_needed < attempt.first_round;
}

bool Rejoin::has_fuller_peer(const Replica& replica, const Attempt& attempt, Round needed) {
  return std::ranges::any_of(attempt.responses, [&](const auto& given) {
    const Summary& other = given.second.summary;
    return other.first_round <= needed && other.end.index >= replica.end() && !replica.contradicts(other);
  });
}

bool Rejoin::voters_went_on(const Replica& replica, const Attempt& attempt) const {
  Index end = 0;
  Epoch accepted;
  for (const auto& [node, response] : attempt.responses) {
    if (response.summary.standing != Standing::kVoter) continue;
    end = std::max(end, response.summary.end.index);
    accepted = std::max(accepted, response.summary.accepted);
  }
  return end < attempt.first && accepted > replica.votes.accepted && has_enough_voters(replica, attempt);
}

void Rejoin::note_past(Replica& replica, const Attempt& attempt) {
  if (replica.standing == Standing::kLost) replica.forget_past_beyond(0);
  replica.learn_past_of(replica.summary());
  for (const auto& [node, response] : attempt.responses) {
    if (replica.holds(response.summary.commit)) replica.learn_past_of(response.summary);
  }
  const auto is_level = [&](const auto& given) { return replica.holds(given.second.summary.commit); };
  if (size_t(std::ranges::count_if(attempt.responses, is_level)) + 1 >=
      replica.votes.placement.members().size())
    replica.forget_past_beyond(kResumptionsRemembered);
}

void Rejoin::restart_cursor(Replica& replica, const Progress& released) {
  CursorCopy& copy = replica.votes.cursor;
  copy.cursor = {released};
  copy.version.sequence++;
  if (released.first_needed < replica.start().position().round) {
    const Position next = replica.first_whole_shot();
    copy.cursor = {{next, next.round}};
    if (next.round > replica.start().position().round) store_.keep_copy();
    if (next.round_in_shot != 0) skip_to_cursor(replica);
  }
  log_warning("stream {} has lost its cursor's state, and goes on from round {}", replica.id,
              copy.cursor.progress.position.round);
}

/// The rounds before the cursor were delivered, so losing them must not make it hide their successors. Each
/// replica that has the same log and cursor skips to the same mark.
void Rejoin::skip_to_cursor(Replica& replica) {
  CursorCopy& copy = replica.votes.cursor;
  const Checkpoint end = replica.checkpoint_at(replica.end());
  const Extent seal{.first = copy.cursor.progress.position, .sealed = true};
  copy.cursor.progress = {seal.end(), seal.end().round};
  copy.version.sequence++;
  store_.restart_at(replica, end.after({{seal}}));
  store_.release(replica, copy.cursor.progress);
}

std::optional<uint64_t> Rejoin::resumption_after(const Replica& replica, const Attempt& attempt) const {
  std::optional<uint64_t> last = replica.votes.resumption;
  if (has_enough_voters(replica, attempt)) {
    // A voter that was away may be of another history. The number must come from one whose log it has.
    std::pair<bool, std::optional<uint64_t>> best;
    Index end = 0;
    for (const auto& [node, response] : attempt.responses) {
      const Summary& other = response.summary;
      if (other.standing != Standing::kVoter) continue;
      best = std::max(best, std::pair(replica.holds(other.commit), other.resumption));
      end = std::max(end, other.end.index);
    }
    // Nor may theirs vouch for entries that they lack.
    return last && std::min(attempt.end, replica.end()) > end ? last : best.second;
  }
  for (const auto& [node, response] : attempt.responses) last = std::max(last, response.summary.resumption);
  // A count, and then random bits, since two histories may count alike. It keeps pace with the calendar, so
  // that the number of a history which was left behind doesn't spread to the one that goes on.
  const uint64_t seconds = options_.started_at.time_since_epoch() / std::chrono::seconds(1);
  return std::max((last.value_or(0) | UINT32_MAX) + 1, seconds << 32) + (attempt.nonce & UINT32_MAX);
}

void Rejoin::accept_losses(const FormerHolders& former_holders) {
  std::vector<StreamId> streams = streams_in_doubt();
  // An earlier order may have left a stream short while its last copy was away.
  for (const auto& [stream, holders] : former_holders) {
    Replica* const replica = store_.find(stream);
    if (replica == nullptr || replica->standing != Standing::kVoter) continue;
    stop_voting(*replica);
    streams.push_back(stream);
  }
  for (const StreamId stream : streams) {
    const auto found = attempts_.find(stream);
    if (found == attempts_.end()) continue;
    Attempt& attempt = found->second;
    Replica& replica = *store_.find(stream);
    if (const auto named = former_holders.find(stream); named != former_holders.end()) {
      attempt.former_holders = named->second;
      std::erase_if(attempt.former_holders, [&](NodeId node) { return replica.votes.placement.has(node); });
    }
    if (!std::exchange(attempt.accepts_losses, true)) attempt.incarnation = 0;  // It now heeds more replicas.
    advance(replica);
  }
}

}  // namespace seamgrid::roundlog
