#include "log/writer.h"

#include <cmath>

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLaggardProbeInterval = 30ms;
/// A new writer's majority may need a replica that was no holder, and lacks only the last few marks.
constexpr Duration kOpeningProbeInterval = 4ms;
/// Once all is committed, a replica that ignores so many probes is left to its peers.
constexpr uint32_t kMostIdleProbes = 4;
constexpr Duration kKeepAliveInterval = 1s;
/// Committed entries are kept for this long, and within `kRetainBytes`.
constexpr Duration kRetainFor = 500ms;
/// Nothing in an append is acknowledged before all of it has come, and nothing passes it on its way.
constexpr size_t kAppendBytes = size_t{64} << 10;
/// Hundreds of streams may all start with this much at once, before any has learned what the links carry.
constexpr size_t kLeastWindow = size_t{16} << 10;
/// The uncommitted tail is that, and what the links have lately carried in this time. Promises, copies
/// and a new epoch's first append each carry all of it.
constexpr Duration kWindowTime = 500ms;
/// It is stretched to cover what a commit takes on empty links, too. A longer wait was a stall, and says
/// nothing of the next commit.
constexpr Duration kLongestStretch = 1s;
/// A commit waits so long for an append to carry it, if the last came within this time. It must be less than
/// the time after which a replica with a tail begins to ask its peers.
constexpr Duration kCommitWait = 100ms;
/// A replica is sent at most one byte that it refuses for so many that it takes.
constexpr uint64_t kTakenPerRefused = 12;

std::pair<Epoch, Index> rank(const Promise& promise) {
  return {promise.accepted, promise.committed.mark.index + promise.tail.size()};
}

Checkpoint end_of(const Promise& promise) {
  Checkpoint end = promise.committed;
  for (const Entry& entry : promise.tail) end = end.after(entry);
  return end;
}

}  // namespace

Writer::Writer(ProposerOptions options, Time now, std::function<void(const Committed&)> on_commit)
    : Proposer(std::move(options)), on_commit_(std::move(on_commit)), holders_(stream()) {
  campaign(now);
}

Writer::State Writer::state() const {
  if (goal_ == Goal::kAppend && end_.closed) return State::kClosed;
  if (superseded()) return State::kSuperseded;
  if (goal_ == Goal::kOpen) return State::kOpening;
  if (goal_ == Goal::kAppend) return State::kOpen;
  return goal_ == Goal::kInterrupted ? State::kInterrupted : State::kSealing;
}

std::optional<Refused> Writer::offer(RoundBatch batch, Time now) {
  SG_CHECK(state() == State::kOpen);
  Entry entry{std::move(batch)};
  const Round first_round = end_.position().round;
  const Extent& extent = entry.batch.extent;
  if (extent == Extent{end_.position(), 0, extent.shot_length, true} && !end_.in_mid_shot()) return {};
  if (!end_.is_followed_by(entry)) {
    throw Error(
        "a batch of {} rounds and {} bytes starts at round {}; it must start at round {}, and have 1 "
        "to {} rounds in at most {} bytes",
        extent.rounds, entry.batch.defects.size(), extent.first.round, first_round, kMaxBatchRounds,
        kMaxBatchBytes);
  }
  if (extent.rounds > 0 && refusal_) return refusal_;
  if (extent.rounds > 0 && total_cost_ - cost_before(commit_) >= kMostUnacknowledgedBytes) {
    return Refused{first_round,
                   fmt::format("unacknowledged bytes of a stream ({})", kMostUnacknowledgedBytes), 5};
  }
  push(std::move(entry));
  slots_.back().offered_at = now;
  if (campaigning()) return std::nullopt;
  feed_all(now);
  check_refusals();
  return std::nullopt;
}

void Writer::seal(Time now) { finish(goal_ == Goal::kClose ? Goal::kClose : Goal::kSeal, now); }
void Writer::close(Time now) { finish(Goal::kClose, now); }

void Writer::rewind(Time now) {
  SG_CHECK(goal_ != Goal::kClose);
  goal_ = Goal::kOpen;
  refusal_.reset();
  campaign(now);
}

void Writer::finish(Goal goal, Time now) {
  if (superseded() || state() == State::kClosed) return;
  // Only a new epoch can make sure that an entry which a minority holds never turns up later.
  const bool abandons = goal_ == Goal::kAppend && !all_acknowledged();
  goal_ = goal;
  refusal_.reset();
  if (abandons) return campaign(now);
  if (campaigning()) return;
  pursue_goal();
  feed_all(now);
}

void Writer::pursue_goal() {
  if ((goal_ == Goal::kSeal || goal_ == Goal::kClose) && !end_.closed) {
    if (end_.in_mid_shot()) {
      push({{{.first = end_.position(), .shot_length = end_.last->shot_length, .sealed = true}}});
    }
    if (goal_ == Goal::kClose) push({.batch = {{end_.position()}}, .closes = true});
  }
  if (settled() && goal_ != Goal::kInterrupted) goal_ = Goal::kAppend;
}

void Writer::push(Entry entry) {
  const Mark before = end_.mark;
  end_ = end_.after(entry);
  const uint64_t cost_before = std::exchange(total_cost_, total_cost_ + entry.cost());
  slots_.push_back({std::move(entry), before, cost_before});
}

Mark Writer::mark_at(Index index) const {
  return index == end_.mark.index ? end_.mark : slots_[index - oldest()].before;
}

bool Writer::is_pending(const Mark& mark) const {
  return !superseded() && mark.index > commit_ && mark.index <= end_.mark.index &&
         mark_at(mark.index) == mark;
}

void Writer::on_reply(NodeId from, const Reply& reply, Time now) {
  if (const auto* promise = std::get_if<Promise>(&reply.body)) {
    if (!campaigning() || promise->end_hash != end_of(*promise).mark.hash) return;
    promises_[from] = *promise;
    if (count_promise(from)) recover(now);
  } else if (const auto* appended = std::get_if<Appended>(&reply.body)) {
    if (campaigning()) return;
    on_appended(*std::ranges::find(followers_, from, &Follower::node), *appended, now);
  }
}

void Writer::recover(Time now) {
  const Promise* best = &promises_.at(voters().front());
  for (const NodeId node : voters()) {
    if (rank(promises_.at(node)) > rank(*best)) best = &promises_.at(node);
    resumption_ = std::max(resumption_, promises_.at(node).resumption);
  }
  const Checkpoint found = end_of(*best);
  const Mark& recovered = found.mark;
  base_ = recovered.index;
  // The nodes' seal may have taken the place of a lost batch.
  if (base_ < commit_ || found.position().round < acknowledged_.round) return stop_for_loss();
  if (is_owner()) {
    note_own_marks();
    if (!is_own(found)) return stop_for_loss();
  }

  if (goal_ == Goal::kAppend && (base_ > end_.mark.index || mark_at(base_) != recovered)) {
    goal_ = Goal::kInterrupted;
    refusal_.reset();
  }
  if (goal_ != Goal::kAppend) {
    slots_.clear();

    end_ = best->committed;
    commit_ = end_.mark.index;
    acknowledged_ = std::max(acknowledged_, end_.position());
    for (const Entry& entry : best->tail) push(entry);
  }
  if (idle_end_ == recovered) goal_ = Goal::kSeal;
  commit_to(best->committed.mark.index, now);

  established_ = false;
  holders_.widen(base_);
  marks_until_ = commit_;
  followers_.clear();
  for (const NodeId node : placement().members()) {
    // A replica isn't sent the tail that it has just shown. One that has yet to answer is asked first.
    const Mark shown = promises_.contains(node)
                           ? Mark{rank(promises_.at(node)).second, promises_.at(node).end_hash}
                           : recovered;
    const bool is_ours = shown.index > commit_ && shown.index <= base_ && mark_at(shown.index) == shown;
    followers_.push_back({.node = node, .sent = is_ours ? shown.index : commit_});
  }
  promises_.clear();
  pursue_goal();
  feed_all(now);
}

void Writer::note_own_marks() {
  for (Index index = commit_; index < end_.mark.index; ++index) {
    const Slot& slot = slots_[index - oldest()];
    own_marks_[{index, slot.before.hash}] = slot.entry.batch.extent.first;
  }
  own_marks_[{end_.mark.index, end_.mark.hash}] = end_.position();
}

bool Writer::is_own(const Checkpoint& end) const {
  if (own_marks_.contains({end.mark.index, end.mark.hash})) return true;
  return end.last && end.last->rounds == 0 && std::ranges::any_of(own_marks_, [&](const auto& own) {
           const auto& [mark, position] = own;
           return position == end.last->first &&
                  Mark{mark.first, mark.second}.after({{*end.last}}) == end.mark;
         });
}

bool Writer::is_foreign(const Appended& appended) const {
  if (!appended.counts || !appended.held_hash || appended.held < oldest()) return false;
  return appended.held > end_.mark.index || mark_at(appended.held).hash != appended.held_hash;
}

void Writer::feed_all(Time now) {
  for (Follower& follower : followers_) feed(follower, now);
  last_heard_by_all_ = now;
  wake_at(now + kResponseTimeout);
  cover_late_holders(now);
}

void Writer::feed(Follower& follower, Time now) {
  if (!follower.paused) {
    if (follower.held && follower.sent >= share_of(follower)) return;
    if (follower.held == follower.sent) follower.awaited_since = now;
    follower.sent = std::max(follower.sent, oldest());
    // A replica that hasn't yet moved to this epoch is told even if there is nothing to send.
    for (bool must_send = !follower.held; true; must_send = false) {
      const Index to = end_of_next_append(follower);
      if (to == follower.sent && !must_send) break;
      send_append(follower, std::exchange(follower.sent, to), to);
    }
  }
  if (follower.due == Time::max()) expect_answer(follower, now + kResponseTimeout);
}

Index Writer::end_of_next_append(const Follower& follower) const {
  const uint64_t answered = cost_before(std::max(follower.held.value_or(0), commit_));
  const uint64_t limit = std::min({answered + follower.allowance, cost_before(follower.sent) + kAppendBytes,
                                   cost_before(commit_) + window()});
  Index to = follower.held ? follower.sent : std::max(follower.sent, base_);
  const auto would_refuse = [&](Index index) {
    return index >= std::max(commit_, base_) && lacks_room_for(follower, index) &&
           slots_[index - oldest()].entry.batch.extent.rounds != 0;
  };
  const Index share = share_of(follower);
  while (to < share && cost_before(to) < limit && !would_refuse(to)) ++to;
  return to;
}

uint64_t Writer::window() const {
  const double stretched = lately_committed_ * (1 + to_seconds(stretch_) / to_seconds(kWindowTime));
  return std::min<uint64_t>(kWindowBytes, kLeastWindow + static_cast<uint64_t>(stretched));
}

uint64_t Writer::cost_before(Index index) const {
  const size_t slot = std::max(index, oldest()) - oldest();
  return slot == slots_.size() ? total_cost_ : slots_[slot].cost_before;
}

void Writer::send_append(Follower& follower, Index from, Index to) const {
  SG_CHECK(oldest() <= std::min(from, commit_) && from <= to && std::max(to, commit_) <= end_.mark.index);
  follower.lacks_commit &= to < commit_;
  Append append{epoch(), follower.pass, mark_at(from), {}, base_, commit_, oldest(), mark_at(to).hash};
  if (!follower.held) append.resumption = resumption_;
  append.entries.reserve(to - from);
  const Index thin_until = is_thin() && !contains(readers_, follower.node) ? commit_ : 0;
  for (Index index = from; index < to; ++index) {
    const Slot& slot = slots_[index - oldest()];
    const RoundBatch& batch = slot.entry.batch;
    const bool omits =
        index < thin_until && batch.extent.rounds != 0 && batch.defects.size() > sizeof(Omitted);
    append.entries.push_back(omits ? without_bytes(slot.entry, slot.before, mark_at(index + 1)) : slot.entry);
  }
  send(follower.node, std::move(append));
}

void Writer::send_commit(Follower& follower) const {
  follower.lacks_commit = false;
  send(follower.node, Commit{mark_at(commit_), holds_up_move()});
}

bool Writer::holds_up_move() const {
  const std::vector<NodeId>& heirs = placement().moving_to;
  return !heirs.empty() && !is_majority(heirs, [&](NodeId node) { return follower_of(node).is_filled; });
}

void Writer::send_waiting_commits(Time now) {
  commits_due_ = Time::max();
  if (campaigning() || superseded()) return;  // A commit speaks for a quorum of the present placement.
  release_marks(now);
  for (Follower& follower : followers_) {
    if (follower.lacks_commit) send_commit(follower);
  }
}

void Writer::share_commits(const std::vector<NodeId>& readers, Time now) {
  if (std::exchange(readers_, readers) != readers) holders_.choose_again_soon();
  send_waiting_commits(now);
}

void Writer::send_sign_of_life(Follower& follower, Index at) const {
  send_append(follower, at, at);
  // The append may wait long behind rounds, but a commit passes them. And a replica ends a move on a commit
  // that it has seen in its present run, when no new one may come.
  if (established_ || placement().moving_to.empty()) send_commit(follower);
}

void Writer::expect_answer(Follower& follower, Time due) {
  follower.due = due;
  wake_at(due);
}

void Writer::on_appended(Follower& follower, const Appended& appended, Time now) {
  if (appended.has_room) {
    follower.is_full = false;
    return feed(follower, now);
  }
  if (is_foreign(appended)) {
    count_dissent(follower.node, now);
    return;
  }
  const Index held = std::min(appended.held, end_.mark.index);
  if (appended.counts && follower.held < held) {
    const Time since = std::exchange(follower.awaited_since, now);
    if (is_thin() && follower.held)
      punctuality_->note_answer(follower.node, now - since > holders_.patience(), now);
    follower.allowance += (cost_before(held) - cost_before(follower.held.value_or(held))) / kTakenPerRefused;
    follower.held = held;
  }
  follower.is_filled |= appended.counts && !appended.lacks_bytes;
  if (appended.pass == follower.pass) {
    follower.unanswered_probes = 0;
    // If going back didn't help, going back again at once might spin.
    follower.paused = appended.missing && (held < oldest() || follower.went_back_to == held);
    if (follower.paused && count_dissent(follower.node, now)) return;
    follower.went_back_to = appended.missing && !follower.paused ? std::optional(held) : std::nullopt;
    follower.is_full = appended.refused || appended.full;
    if (follower.is_full) follower.refusal = appended.refused ? appended.refused : appended.full;
    follower.due = Time::max();
    if (appended.missing || appended.refused) {
      follower.pass++;
      follower.sent = held;
    }
    if (appended.refused || (appended.full && follower.allowance >= kWindowBytes)) follower.allowance = 1;
    follower.sent = std::max(follower.sent, held);
    if (follower.paused) {
      expect_answer(follower,
                    now + (is_thin() && !established_ ? kOpeningProbeInterval : kLaggardProbeInterval));
    } else {
      if (follower.held != follower.sent) expect_answer(follower, now + kResponseTimeout);
      feed(follower, now);
    }
  }
  advance_commit(round_trip(follower.node) + std::chrono::milliseconds(appended.disk_ms), now);
  if (follower.refusal) check_refusals();
}

void Writer::on_rejoined(NodeId node, Time now) {
  const auto follower = std::ranges::find(followers_, node, &Follower::node);
  if (follower == followers_.end()) return;
  follower->held.reset();
  follower->pass++;
  expect_answer(*follower, now);
}

void Writer::advance_commit(Duration unqueued, Time now) {
  std::optional<Index> reached;
  for (const Follower& candidate : followers_) {
    if (candidate.held <= reached || (established_ && candidate.held <= commit_)) continue;
    const auto holds = [&](NodeId node) { return follower_of(node).held >= candidate.held; };
    if (placement().has_quorum(holds)) reached = candidate.held;
  }
  if (reached) {
    const bool may_wait = !readers_.empty() && established_ && goal_ == Goal::kAppend &&
                          placement().moving_to.empty() && now - last_commit_ < kCommitWait;
    if (may_wait) wake_at(commits_due_ = now + kCommitWait);
    if (!std::exchange(established_, true)) own_marks_.clear();
    settle_ownership();
    const bool window_was_full = total_cost_ - cost_before(commit_) > window();
    lately_committed_ *=
        std::exp(-to_seconds(now - std::exchange(last_commit_, now)) / to_seconds(kWindowTime));
    stretch_ = std::min(unqueued, kLongestStretch);
    lately_committed_ +=
        static_cast<double>(cost_before(*reached) - cost_before(std::min(commit_, *reached)));
    const uint64_t shot = acknowledged_.shot;
    if (commit_ < *reached) holders_.note_commit_time(now - slots_[commit_ - oldest()].offered_at);
    commit_to(*reached, now);
    if (is_thin()) follow_commit_with_marks(may_wait, now);
    for (Follower& follower : followers_) {
      if (follower.is_full || window_was_full) feed(follower, now);  // What is committed can't be refused.
      if (follower.paused) continue;
      follower.lacks_commit = may_wait && !follower.is_full && !contains(readers_, follower.node);
      if (!follower.lacks_commit) send_commit(follower);
    }
    // What the replicas said of a shot that can't fit doesn't hold for the next.
    if (acknowledged_.shot != shot && expects_hopeless_refusal()) forget_refusals(now);
    pursue_goal();
  }
  forget_old_entries(now);
}

void Writer::commit_to(Index index, Time now) {
  for (; commit_ < index; ++commit_) {
    Slot& slot = slots_[commit_ - oldest()];
    slot.committed_at = now;
    const Position end = slot.entry.batch.extent.end();
    acknowledged_ = std::max(acknowledged_, end);
    if (on_commit_) on_commit_({mark_at(commit_ + 1), end.round});
  }
  if (refusal_ && acknowledged_.round > refusal_->first_round) refusal_.reset();
}

void Writer::forget_old_entries(Time now) {
  const auto wanted = [&](const Follower& follower) { return follower.held <= oldest(); };
  while (oldest() < commit_) {
    const bool fresh = now - slots_.front().committed_at < kRetainFor;
    if (fresh && cost_before(commit_) - cost_before(oldest()) <= kRetainBytes &&
        std::ranges::any_of(followers_, wanted))
      break;

    slots_.pop_front();
  }
}

void Writer::on_deadline(Time now) {
  if (now >= commits_due_) send_waiting_commits(now);
  wake_at(commits_due_);
  cover_late_holders(now);
  forget_old_entries(now);
  for (Follower& follower : followers_) {
    SG_CHECK(!follower.is_full || follower.refusal);
    SG_CHECK(!follower.lacks_commit || commits_due_ != Time::max());
    if (follower.due <= now) probe(follower, now);
    wake_at(follower.due);
  }
  check_refusals();
  keep_alive(now);
}

void Writer::probe(Follower& follower, Time now) {
  follower.due = now + kResponseTimeout;
  // A replica without room owes no answer yet, and is asked only in case its word of room was lost.
  if (follower.unanswered_probes != 0) follower.is_full = false;
  follower.paused = !follower.is_full;
  follower.sent = std::max(follower.sent, oldest());
  send_sign_of_life(follower, follower.sent);
  if (++follower.unanswered_probes >= kMostIdleProbes && settled()) follower.due = Time::max();
}

/// Nodes take over from a silent writer that leaves a tail, or a shot unfinished.
void Writer::keep_alive(Time now) {
  if (settled() && !end_.in_mid_shot() && !stays_in_touch_) return;
  const Duration interval = settled() ? kKeepAliveInterval : kResponseTimeout;
  if (now - last_heard_by_all_ >= interval) {
    last_heard_by_all_ = now;
    for (Follower& follower : followers_) {
      const Index at = std::max(follower.sent, oldest());
      if (follower.due == Time::max()) send_sign_of_life(follower, at);
    }
  }
  wake_at(last_heard_by_all_ + interval);
}

}  // namespace seamgrid::roundlog
