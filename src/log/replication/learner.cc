#include "log/replication/learner.h"

namespace seamgrid::roundlog {

void Learner::absorb(Replica& replica, const Summary& other) {
  Votes& votes = replica.votes;
  const Incarnation incarnation = votes.incarnations.of(options_.self);
  bool grew = votes.incarnations.merge(other.incarnations);
  if (replica.contradicts(other)) {
    rejoin_.on_fork(replica, other);
  } else if (rejoin_.heeds(replica, other) && !rejoin_.is_undecided(replica)) {
    grew |= take_progress(replica, other);
  }
  if (other.standing == Standing::kVoter && other.commit == replica.mark_at(replica.end()))
    note_checked(replica, last_recovery(other));
  learn_resumption(replica, other);
  if (grew) {
    store_.save_state(replica);
    store_.note_change(replica);
  }
  // An earlier run began to rejoin under a higher number, so that writers would ignore this one's votes.
  if (replica.standing == Standing::kVoter && votes.incarnations.of(options_.self) > incarnation) {
    replica.standing = Standing::kRestarted;
    rejoin_.begin(replica);
  }
}

void Learner::take_copy(NodeId from, Replica& replica, const Copy& copy) {
  if (replica.contradicts(copy.after.mark)) rejoin_.on_fork(replica, copy.summary);
  // Only its peers' answers can tell whether they went on from old disks while it didn't hear them.
  const auto must_ask = [&] {
    return replica.has_missed_resumption(copy.summary) &&
           (replica.standing == Standing::kVoter || rejoin_.awaits_first_answers(replica));
  };
  if (would_skip(replica, copy)) {
    if (must_ask()) return rejoin_.stop_voting(replica);
    before_skip(replica, copy.summary);
  }
  bool keeps_tail = false;
  const auto may_truncate = [&] {
    keeps_tail = must_ask();
    if (!keeps_tail) before_drop(replica, copy.summary);
    return !keeps_tail;
  };
  const Mark end = replica.mark_at(replica.end());
  const bool skips = is_past_log(replica, copy);
  // Between lost replicas, entries may fill holes.
  if (replica.standing == Standing::kLost || rejoin_.heeds(replica, copy.summary))
    repair_.on_copy(from, replica, copy, {.may_truncate = may_truncate});
  if (replica.mark_at(replica.end()) != end) take_resumption(replica, copy.summary, skips);
  if (keeps_tail) rejoin_.stop_voting(replica);
  take_cursors(replica, copy.summary);
  rejoin_.advance(replica);
}

void Learner::note_checked(Replica& replica, uint64_t recovered_until) {
  Votes& votes = replica.votes;
  const bool is_noted =
      votes.checked_after >= recovered_until && votes.gone_back.empty() && votes.earlier_replicas.empty();
  if (is_noted || is_missed(replica)) return;
  votes.checked_after = std::max(votes.checked_after.value_or(0), recovered_until);
  votes.gone_back.clear();
  votes.earlier_replicas.clear();
  replica.awaits_outcome = false;
  store_.save_state(replica);
}

bool Learner::is_missed(const Replica& replica) const {
  return replica.votes.missed_by != 0 && replica.votes.missed_by >= cluster_.recovered_until;
}

uint64_t Learner::last_recovery(const Summary& other) const {
  return std::max(cluster_.recovered_until, other.checked_after);
}

void Learner::learn_resumption(Replica& replica, const Summary& other) {
  if (other.resumption <= replica.votes.resumption || other.standing != Standing::kVoter ||
      replica.standing != Standing::kVoter || replica.is_left_out) {
    return;
  }
  // While the stream is written, gossip is always behind.
  auto& [heard, end] = replica.heard_resumption;
  if (other.resumption > heard) replica.heard_resumption = {other.resumption, replica.end()};
  if (!replica.holds(other.end) || other.end.index < std::min(end, replica.end())) return;
  replica.learn_past_of(other);  // Whoever takes the number may be asked what it went on from.
  replica.votes.resumption = other.resumption;
  store_.save_state(replica);
}

void Learner::take_resumption(Replica& replica, const Summary& source, bool has_skipped) {
  Votes& votes = replica.votes;
  if (has_skipped) votes.committed_under.clear();
  replica.learn_past_of(source);
  const bool is_other = source.resumption && source.resumption != votes.resumption;
  if (is_other) votes.resumption = source.resumption;
  if (is_other || has_skipped) store_.save_state(replica);
}

bool Learner::would_skip(const Replica& replica, const Copy& copy) const {
  return replica.end() != 0 && replica.standing != Standing::kLost && rejoin_.heeds(replica, copy.summary) &&
         is_past_log(replica, copy);
}

void Learner::before_skip(Replica& replica, const Summary& source) {
  if (rejoin_.accepts_losses(replica.id)) return store_.keep_copy();  // The operator has been told.
  const bool went_back = (rejoin_.take_news_of_old_disks(replica) || replica.may_be_forsaken_by(source)) &&
                         !rejoin_.is_continued(replica, source);
  if (!went_back && !replica.is_unchecked(last_recovery(source))) return before_drop(replica, source);
  store_.give_up(replica);
  replica.votes.checked_after = last_recovery(source);
  join_history(replica, source);
}

void Learner::before_drop(Replica& replica, const Summary& source) {
  if (replica.standing == Standing::kLost || !replica.has_missed_resumption(source)) return;
  if (rejoin_.accepts_losses(replica.id)) return store_.keep_copy();
  if (!rejoin_.is_continued(replica, source))
    doubts_.weigh(replica, [&](NodeId node) { return rejoin_.has_answered(replica, node); });
  join_history(replica, source);
}

void Learner::join_history(Replica& replica, const Summary& source) {
  if (source.resumption) replica.votes.resumption = source.resumption;
  replica.votes.gone_back.clear();
  replica.votes.earlier_replicas.clear();
  replica.votes.kept_from.reset();
  replica.awaits_outcome = false;
}

bool Learner::is_full() { return store_.journal().bytes() >= host_.journal_room(); }

Progress Learner::furthest_read(const Summary& other) {
  return std::max(other.released, other.cursor ? other.cursor->cursor.progress : Progress{});
}

bool Learner::must_copy_first(const Replica& replica, const Summary& other) {
  if (other.commit.index <= replica.commit()) return false;
  const Round committed = replica.checkpoint_at(replica.commit()).position().round;
  return rejoin_.accepts_losses(replica.id) || furthest_read(other).position.round > committed;
}

bool Learner::take_progress(Replica& replica, const Summary& other) {
  Votes& votes = replica.votes;
  bool grew = false;
  const auto raise = [&](auto& mine, const auto& theirs) {
    if (theirs <= mine) return false;
    mine = theirs;
    return grew = true;
  };
  const bool will_yield = other.standing == Standing::kLost && other.resumption > votes.resumption &&
                          outlasts(replica.summary(), other);
  // Its clients may be from before a restore, which it finds out as it rejoins.
  const bool may_yield = replica.standing == Standing::kVoter && other.standing != Standing::kVoter;
  const bool heeds_cursor =
      other.cursor && (!may_yield || furthest_read(other) > votes.cursor.cursor.progress);
  if (!will_yield && (!may_yield || other.end.index >= replica.commit()))
    raise(votes.promised, other.promised);
  if (heeds_cursor) raise(votes.cursor.promised, other.cursor->promised);
  if (replica.holds(other.commit)) store_.commit(replica, other.commit.index);
  if (replica.commit() >= replica.peers_commit.first)
    replica.peers_commit = {other.commit.index, host_.now()};
  if (must_copy_first(replica, other)) {
    // It can copy nothing until it has room.
    if (is_full() && !rejoin_.accepts_losses(replica.id))
      store_.make_room(replica, other.released.first_needed);
    return grew;
  }
  if (heeds_cursor) {
    SavedCursor lesser = other.cursor->cursor;
    // One that is behind a release is out of date, or from another history: no match for one that isn't.
    const bool accepts_losses = rejoin_.accepts_losses(replica.id);
    const bool goes_back = lesser.progress < votes.released && votes.released <= votes.cursor.cursor.progress;
    if ((!goes_back || accepts_losses) && raise(votes.cursor.version, other.cursor->version))
      std::swap(votes.cursor.cursor, lesser);
    // Versions from two histories say nothing, and the rounds before the further cursor may be gone.
    if (lesser.progress > votes.cursor.cursor.progress && accepts_losses) {
      votes.cursor.cursor = lesser;
      raise(votes.cursor.version.sequence, votes.cursor.version.sequence + 1);
    }
  }
  if (has_read_same_rounds(replica, other) || is_full()) {
    store_.trust_releases(replica, other.released);
  } else if (furthest_read(other) > votes.released) {
    store_.doubt_releases(replica);
  }
  store_.release(replica, other.released);
  return grew;
}

void Learner::take_cursors(Replica& replica, const Summary& source) {
  if (rejoin_.is_undecided(replica)) return;
  std::vector<Summary> others = rejoin_.answers(replica);
  others.push_back(source);
  for (const Summary& other : others) {
    if (replica.contradicts(other) || !rejoin_.heeds(replica, other) || !take_progress(replica, other))
      continue;
    store_.save_state(replica);
    store_.note_change(replica);
  }
}

bool Learner::has_read_same_rounds(const Replica& replica, const Summary& other) const {
  if (!replica.has_missed_resumption(other) && !replica.is_unchecked(last_recovery(other))) return true;
  return replica.holds(other.commit) &&
         other.released.position <= replica.checkpoint_at(other.commit.index).position();
}

}  // namespace seamgrid::roundlog
