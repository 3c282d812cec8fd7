#include "log/replication/rejoin.h"

#include "base/hash.h"
#include "base/log.h"

namespace seamgrid::roundlog {
namespace {

constexpr int kIncarnationBits = 20;
/// A node may be heard and yet never answer, as with a full disk, or without the catalog. This is just over
/// the 3 s after which it calls its own disk stuck.
constexpr uint32_t kMostUnanswered = 22;
/// About 10 s. The source may have gone back since it answered.
constexpr uint32_t kRetriesPerRequestWhileCopying = 64;
// A node that returns asks about its streams in turns, a retry apart, for up to 2 s. A busy peer takes long
// to get over hundreds of questions at once. See journal/decisions/returns.md.
constexpr size_t kStreamsPerTurn = 48;
constexpr size_t kMostTurns = 13;

bool is_blank(const Summary& summary) {
  return summary.accepted == Epoch{} && summary.end.index == 0 &&
         summary.cursor.value_or(CursorCopy{}).version == CursorVersion{};
}

/// An owner writes only after a quorum's promise, and `voters` meet every quorum. So if they all lack that
/// promise, their disks have gone back. Unless this replica has more to give them, their clients go on.
bool yield_to_owners_of(const std::vector<Summary>& voters, const std::array<Epoch, 2>& when_asked,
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

}  // namespace

bool outlasts(const Summary& one, const Summary& other) {
  return std::tie(one.commit.index, one.commit.hash) > std::tie(other.commit.index, other.commit.hash);
}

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

Rejoin::Tally Rejoin::tally(const Replica& replica, const Attempt& attempt) const {
  const auto is_absent = [&](NodeId node) {
    const auto misses = [&](const auto& given) { return contains(given.second.unheard, node); };
    const auto unanswered = attempt.unanswered.find(node);
    return (peers_.is_absent(node) && std::ranges::all_of(attempt.responses, misses)) ||
           (unanswered != attempt.unanswered.end() && unanswered->second >= kMostUnanswered);
  };
  Tally tally;
  const auto count = [&](const Summary& summary) {
    tally.answered++;
    tally.voters += summary.standing == Standing::kVoter ? 1 : 0;
    tally.whole += summary.standing != Standing::kLost ? 1 : 0;
    tally.all_blank &= is_blank(summary);
  };
  for (const NodeId node : replica.votes.placement.replicas) {
    if (node == options_.self) {
      count(replica.full_summary());
    } else if (const auto given = attempt.responses.find(node); given != attempt.responses.end()) {
      count(given->second.summary);
    } else {
      tally.rest_are_absent &= is_absent(node);
    }
  }
  return tally;
}

/// Whether the responses cover every quorum that this replica may have been part of.
bool Rejoin::suffices(const Replica& replica, const Attempt& attempt) const {
  // During a move each quorum has a majority of the old replicas, so they are enough, even for a newcomer.
  // But only the catalog can say that the move hadn't ended when this node last voted.
  if (!replica.votes.placement.moving_to.empty() && !catalog_is_current_) return false;
  const auto is_awaited = [&](NodeId node) {
    const auto unanswered = attempt.unanswered.find(node);
    return !attempt.responses.contains(node) &&
           (unanswered == attempt.unanswered.end() || unanswered->second < kMostUnanswered);
  };
  if (std::ranges::any_of(attempt.former_holders, is_awaited)) return false;
  const size_t replicas = replica.votes.placement.replicas.size();
  const Tally found = tally(replica, attempt);
  if (attempt.forked) return found.answered == replicas && attempt.accepts_losses;
  if (found.voters >= meeting_every_majority(replicas)) return true;
  if (has_heard_all_it_can(replica, found) && (attempt.accepts_losses || !needs_the_rest(replica, found)))
    return true;
  // A stream that was opened before its replicas had ever read the catalog is empty on all of them.
  const bool is_new = found.all_blank && !store_.node().has_lost_data;
  return found.answered == replicas && (is_new || attempt.accepts_losses);
}

bool Rejoin::has_heard_all_it_can(const Replica& replica, const Tally& found) {
  const size_t replicas = replica.votes.placement.replicas.size();
  return replica.standing == Standing::kRestarted && found.whole >= meeting_every_majority(replicas) &&
         2 * found.answered > replicas && found.rest_are_absent;
}

bool Rejoin::needs_the_rest(const Replica& replica, const Tally& found) {
  const size_t replicas = replica.votes.placement.replicas.size();
  return (replica.votes.copied && found.whole < replicas) ||
         (replica.awaits_all && found.answered < replicas);
}

bool Rejoin::has_enough_voters(const Replica& replica, const Attempt& attempt) const {
  return tally(replica, attempt).voters >= meeting_every_majority(replica.votes.placement.replicas.size());
}

bool Rejoin::defers_to_voters(const Replica& replica, const Attempt& attempt) const {
  return replica.standing == Standing::kLost && !attempt.accepts_losses &&
         has_enough_voters(replica, attempt);
}

bool Rejoin::accepts_losses(StreamId stream) const {
  const auto attempt = attempts_.find(stream);
  return attempt != attempts_.end() && attempt->second.accepts_losses;
}

bool Rejoin::heeds(const Replica& replica, const Summary& other) const {
  // Copying it would drop a voter's whole log unseen, so it must first show that its history is the voters'.
  if (replica.standing == Standing::kVoter && other.standing != Standing::kVoter) {
    const Position end = replica.checkpoint_at(replica.end()).position();
    if (other.released.position > end || other.first_round > end.round) return false;
  }
  return other.standing != Standing::kLost || accepts_losses(replica.id);
}

bool Rejoin::is_undecided(const Replica& replica) const {
  if (replica.standing != Standing::kLost) return false;
  const auto attempt = attempts_.find(replica.id);
  return attempt != attempts_.end() && attempt->second.incarnation == 0;
}

bool Rejoin::awaits_first_answers(const Replica& replica) const {
  if (replica.standing != Standing::kRestarted) return false;
  const auto attempt = attempts_.find(replica.id);
  return attempt != attempts_.end() && attempt->second.incarnation == 0;
}

bool Rejoin::has_answered(const Replica& replica, NodeId node) const {
  const auto attempt = attempts_.find(replica.id);
  return attempt != attempts_.end() && attempt->second.answered.contains(node);
}

std::vector<Summary> Rejoin::answers(const Replica& replica) const {
  std::vector<Summary> summaries;
  if (const auto attempt = attempts_.find(replica.id); attempt != attempts_.end()) {
    for (const auto& [node, response] : attempt->second.responses) summaries.push_back(response.summary);
  }
  return summaries;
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
  if (replica.standing == Standing::kLost) replica.votes.committed_under.clear();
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

std::vector<StreamId> Rejoin::streams_in_doubt() const {
  std::vector<StreamId> streams;
  for (const auto& [stream, attempt] : attempts_) {
    const Replica& replica = *store_.find(stream);
    const size_t replicas = replica.votes.placement.replicas.size();
    const Tally found = tally(replica, attempt);
    const size_t lost = found.answered - found.whole;
    const bool is_spoilt = attempt.forked || replicas - lost < meeting_every_majority(replicas) ||
                           (has_heard_all_it_can(replica, found) && needs_the_rest(replica, found));
    if (attempt.is_at_odds || (is_spoilt && !suffices(replica, attempt))) streams.push_back(stream);
  }
  return streams;
}

std::map<NodeId, StreamId> Rejoin::awaited() const {
  std::map<NodeId, StreamId> nodes;
  for (const auto& [stream, attempt] : attempts_) {
    const Replica& replica = *store_.find(stream);
    if (suffices(replica, attempt)) continue;
    for (const NodeId node : witnesses(replica, attempt)) {
      if (node != options_.self && !attempt.responses.contains(node)) nodes.try_emplace(node, stream);
    }
  }
  return nodes;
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
  if (lacks_unread && has_fuller_peer(replica, attempt, read.first_needed)) {
    discard(replica, attempt);
    return advance(replica);
  }
  if (lacks_unread || votes.cursor.cursor.progress < attempt.released)
    restart_cursor(replica, votes.released);
  note_past(replica, attempt);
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
