#include "log/replication/anti_entropy.h"

#include "base/backoff.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/prefetch.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 150ms;
/// Timers are rounded down to this, so that many streams' messages share a packet.
constexpr Duration kTimerGrain = kInterval / 2;
constexpr Duration kBusyGossipInterval = 1s;
/// While both owners are heard. Not never: a replica that they have never reached learns of them so.
constexpr Duration kCalmGossipInterval = 8s;
/// A replica that stays out of reach says so again within this time.
constexpr Duration kWatchfulFor = 2 * BatchPace::kLongestGap;
/// Longer than a writer with a tail ever keeps quiet. Each replica waits an interval more than the one
/// before.
constexpr Duration kWriterSilentAfter = 300ms;
/// Twice the time between an idle consumer's checks.
constexpr Duration kCursorWriterSilentAfter = 2s;
/// A release follows its cursor at once, and only once. After this time it was lost.
constexpr Duration kReleaseLostAfter = 5s;
/// The longest that a client's other messages speak for a writer.
constexpr Duration kLongestQueue = 10s;
/// Twice the time between a live writer's keep-alives.
constexpr Duration kSoonestSeal = 2s;
/// The most that a node vouches for while it turns clients away: enough to recover a tail, but not to seal.
constexpr Duration kLongestSilenceWhileShut = kSoonestSeal - 500ms;
constexpr Duration kTestimonyLifetime = 1s;
/// Replicas that go on disagreeing about a stream that doesn't change ask ever less often.
constexpr uint32_t kMostAskDoublings = 3;
/// A coordinator waits for up to six syncs, so one that follows a failed one gets longer.
constexpr Backoff kCoordinatorTimeout{7500ms, 24h};
constexpr Duration kMoveReportInterval = 2s;
// Streams that fall due together take several ticks, so that no turn is long. But all take under an interval.
constexpr size_t kAttendedInATick = 128;
constexpr size_t kTicksForAll = 8;
constexpr size_t kHotBytesOfWatch = 128;
static_assert(kInterval < kWriterSilentAfter && kWriterSilentAfter < kSoonestSeal);
static_assert(BatchPace::kLongestGap <= kSoonestSeal, "a calm stream has no duties");

/// Each stream has its own phase, or those that were opened together would all gossip in one turn.
bool is_new_period(StreamId stream, Duration period, Time since, Time now) {
  const Duration phase(checksum({}, stream) % period.count());
  return (now + phase).time_since_epoch() / period != (since + phase).time_since_epoch() / period;
}

Time next_batch_due(const BatchPace& pace) {
  return pace.last_batch() + std::max(pace.patience(), kInterval);
}

std::optional<CursorVersion> cursor_version_in(const Gossip& gossip) {
  return gossip.summary.cursor ? gossip.summary.cursor->version : gossip.cursor_version;
}

bool awaits_release(const Replica& replica) {
  return replica.votes.cursor.cursor.progress > replica.votes.released;
}

bool agrees(const Replica& replica, const Gossip& gossip) {
  const Votes& votes = replica.votes;
  const Summary& other = gossip.summary;
  return cursor_version_in(gossip) == votes.cursor.version && other.released == votes.released &&
         other.commit == replica.mark_at(replica.commit()) && other.incarnations == votes.incarnations &&
         other.placement.version == votes.placement.version;
}

}  // namespace

void AntiEntropy::wake(Watch& watch, Time due) {
  due -= due.time_since_epoch() % kTimerGrain;
  if (due >= watch.due) return;
  unset_timer(watch);
  std::vector<Watch*>& list = timers_[watch.due = due];
  watch.place = list.size();
  list.push_back(&watch);
}

void AntiEntropy::unset_timer(Watch& watch) {
  if (watch.due == Time::max()) return;
  const auto found = timers_.find(std::exchange(watch.due, Time::max()));
  std::vector<Watch*>& list = found->second;
  SG_CHECK(list.at(watch.place) == &watch);
  list.back()->place = watch.place;
  list[watch.place] = list.back();
  list.pop_back();
  if (list.empty()) timers_.erase(found);
}

void AntiEntropy::on_change(StreamId stream) {
  Watch& watch = *watches_.at(stream);
  watch.changed = true;
  watch.agreeing.clear();
  watch.idle_asks = 0;
  wake(watch, host_.now() + kInterval);
}

void AntiEntropy::on_new_placement(StreamId stream) {
  forget(stream);
  const Time now = host_.now();
  watches_[stream] = std::make_unique<Watch>(Watch{.writer = {now, now},
                                                   .cursor_writer = {now, now},
                                                   .stream = stream,
                                                   .last_gossip = now,
                                                   .cursor_saved = now,
                                                   .watchful_until = now + kWatchfulFor});
  on_change(stream);
}

void AntiEntropy::ask_for_placement(const Replica& replica) {
  Time& may_ask = watches_.at(replica.id)->may_ask_for_placement;
  if (host_.now() < may_ask) return;
  may_ask = host_.now() + kInterval;
  announce(replica, /*wants_reply=*/true);
}

void AntiEntropy::announce(const Replica& replica, bool wants_reply) {
  Gossip gossip = gossip_of(replica.summary(), replica, *watches_.at(replica.id));
  gossip.wants_reply = wants_reply;
  for (const NodeId node : replica.votes.placement.members()) {
    if (node != options_.self) peers_.send(node, gossip);
  }
}

void AntiEntropy::forget(StreamId stream) {
  coordinators_.erase(stream);
  if (Watch* const watch = pointer_in(watches_, stream)) unset_timer(*watch);
  watches_.erase(stream);
}

void AntiEntropy::on_peer_return(NodeId node) {
  for (const auto& [stream, replica] : store_.replicas()) {
    if (!replica.votes.placement.has(node)) continue;
    Watch& watch = *watches_.at(stream);
    const Time now = host_.now();
    if (is_calm(replica, watch, now)) {
      watch.last_gossip =
          now;  // So it speaks at its own phase. All are overdue, and would speak in one turn.
    } else if (!contains(watch.agreeing, node)) {
      wake(watch, now + kInterval);
    }
    watch.idle_asks = 0;
    watch.watchful_until = now + kWatchfulFor;
  }
}

void AntiEntropy::prefetch(std::span<const StreamId> streams) const {
  for (const StreamId stream : streams) prefetch_bytes(pointer_in(watches_, stream), kHotBytesOfWatch);
}

void AntiEntropy::on_request(const Request& request, std::optional<ClientId> client) {
  Watch& watch = *watches_.at(request.stream);
  const Time now = host_.now();
  const auto* const append = std::get_if<Append>(&request.body);
  if (client && append && !append->entries.empty()) watch.pace.on_batch(now);
  if (append || std::holds_alternative<Prepare>(request.body) ||
      std::holds_alternative<Commit>(request.body)) {
    watch.writer = {now, now};
    watch.writers_client = client;
  }
  if (std::holds_alternative<SaveCursor>(request.body) || std::holds_alternative<ClaimCursor>(request.body)) {
    watch.cursor_writer = {now, now};
  }
  if (std::holds_alternative<SaveCursor>(request.body)) watch.cursor_saved = now;
  if (const auto* const commit = std::get_if<Commit>(&request.body))
    watch.log_settled |= !commit->holds_up_move;
  watch.cursor_settled |= std::holds_alternative<Release>(request.body);
}

void AntiEntropy::on_reply(NodeId from, const Reply& reply) {
  const auto found = coordinators_.find(reply.stream);
  if (found == coordinators_.end()) return;
  if (found->second.writer) found->second.writer->receive(from, reply, host_.now());
  if (found->second.cursor_writer) found->second.cursor_writer->receive(from, reply, host_.now());
}

Time AntiEntropy::writer_heard_here(const Replica& replica, const Watch& watch) const {
  const Time heard = std::max(
      watch.writer.here, host_.turns_clients_away() ? host_.now() - kLongestSilenceWhileShut : last_shut_);
  if (!watch.writers_client || replica.commit() == replica.end()) return heard;
  return std::clamp(host_.last_delivery(*watch.writers_client), heard, heard + kLongestQueue);
}

Time AntiEntropy::silent_since(const Replica& replica, const Watch& watch,
                               std::optional<Time> given_since) const {
  const Time now = host_.now();
  const Time here = writer_heard_here(replica, watch);
  const auto heard_by = [&](NodeId node) {
    if (node == options_.self) return here;
    const auto found = watch.testimonies.find(node);
    const bool has_spoken = found != watch.testimonies.end();
    if (!given_since) return !peers_.is_lively(node) ? now : has_spoken ? found->second.heard : here;
    const bool is_fresh =
        has_spoken && found->second.given >= std::max(*given_since, now - kTestimonyLifetime);
    return is_fresh ? found->second.heard + (now - found->second.given) : now;
  };
  const Placement& placement = replica.votes.placement;
  Time since = now;
  for (const NodeId node : placement.members()) {
    const Time heard = heard_by(node);
    if (heard < since && placement.has_quorum([&](NodeId other) { return heard_by(other) <= heard; }))
      since = heard;
  }
  return std::max(since, here);
}

Gossip AntiEntropy::gossip_of(Summary summary, const Replica& replica, const Watch& watch) const {
  const auto silent_ms = [&](Time heard) {
    return static_cast<uint32_t>(std::min<int64_t>((host_.now() - heard) / 1ms, UINT32_MAX));
  };
  return {.stream = replica.id,
          .summary = std::move(summary),
          .writer_silent_ms = silent_ms(writer_heard_here(replica, watch)),
          .cursor_writer_silent_ms = silent_ms(watch.cursor_writer.here),
          .cursor_version = replica.votes.cursor.version};
}

bool AntiEntropy::is_fed(const Replica& replica) const {
  // As of the last tick, since a pause of this node is no silence of the writer.
  return replica.standing == Standing::kVoter &&
         last_tick_ - writer_heard_here(replica, *watches_.at(replica.id)) <
             kWriterSilentAfter + 2 * peers_.queueing(replica.votes.placement);
}

void AntiEntropy::on_gossip(NodeId from, Replica& replica, const Gossip& gossip) {
  Watch& watch = *watches_.at(replica.id);
  const Time now = host_.now();
  const Time heard = now - 1ms * gossip.writer_silent_ms;
  watch.writer.anywhere = std::max(watch.writer.anywhere, heard);
  if (gossip.summary.standing == Standing::kVoter)
    watch.testimonies[from] = {now, heard, gossip.summary.commit.index};
  watch.cursor_writer.anywhere =
      std::max(watch.cursor_writer.anywhere, now - 1ms * gossip.cursor_writer_silent_ms);
  const bool misses_writer =
      now < next_batch_due(watch.pace) && now - heard > std::max(watch.pace.patience(), kWriterSilentAfter);
  const bool misses_cursor_writer = now - watch.cursor_writer.here < kCursorWriterSilentAfter &&
                                    1ms * gossip.cursor_writer_silent_ms >= kCursorWriterSilentAfter;
  if (misses_writer || misses_cursor_writer) watch.watchful_until = now + kWatchfulFor;
  if (agrees(replica, gossip) && !contains(watch.agreeing, from)) watch.agreeing.push_back(from);
  const auto is_agreed = [&](NodeId node) { return node == options_.self || contains(watch.agreeing, node); };
  // After a change, which this gossip may have made, the others must agree afresh.
  if (!replica.change_noted && replica.has_outrun_cursor() && replica.votes.placement.has_quorum(is_agreed))
    rejoin_.on_cursor_lost(replica);
  // A copy could take it past its own rounds, before it knows whether the others ever had them.
  const bool is_too_soon =
      rejoin_.awaits_first_answers(replica) &&
      gossip.summary.released.position > replica.checkpoint_at(replica.commit()).position();
  // A copy of a tail answers no writer, so it can wait until it is committed, or abandoned.
  const bool is_in_flight = gossip.summary.commit.index <= replica.commit() &&
                            now - heard < kWriterSilentAfter + 2 * peers_.queueing(from);
  const bool lacks_released_cursor =
      replica.has_outrun_cursor() && cursor_version_in(gossip) > replica.votes.cursor.version;
  if (!is_fed(replica) && !is_in_flight && !is_too_soon && rejoin_.heeds(replica, gossip.summary) &&
      (is_behind(replica, gossip.summary) || lacks_released_cursor) &&
      replica.votes.placement.has(options_.self)) {
    repair_.request(replica, from);
  }
  // A cursor may have 4 KB of state, so it goes only to a replica that lacks it, or that doesn't say. Late
  // gossip always seems to lack the cursor of a busy consumer, which will send the next itself.
  const bool lacks_cursor = gossip.cursor_version < replica.votes.cursor.version &&
                            1ms * gossip.cursor_writer_silent_ms >= kCursorWriterSilentAfter;
  // It is told even if it was only answering. But two that answered cursors with cursors might never stop.
  if (!gossip.wants_reply && (!lacks_cursor || !gossip.cursor_version || gossip.summary.cursor)) return;
  peers_.send(from, gossip_of(lacks_cursor ? replica.full_summary() : replica.summary(), replica, watch));
}

/// What this node didn't hear while it was paused or deaf was no silence.
void AntiEntropy::discount_pause(Duration pause) {
  for (const auto& [stream, watch] : watches_) {
    for (Heard* heard : {&watch->writer, &watch->cursor_writer}) {
      heard->here = std::min(heard->here + pause, host_.now());
      heard->anywhere = std::max(heard->anywhere, heard->here);
    }
    watch->asking_since.reset();
  }
}

void AntiEntropy::tick() {
  const Time now = host_.now();
  if (const Duration gap = now - std::exchange(last_tick_, now); gap > kWriterSilentAfter)
    discount_pause(gap);
  if (host_.turns_clients_away()) last_shut_ = now;
  size_t left = std::max(kAttendedInATick, watches_.size() / kTicksForAll);
  for (; left != 0 && !timers_.empty() && timers_.begin()->first <= now; left--) {
    const std::vector<Watch*>& list = timers_.begin()->second;
    if (list.size() > 2) prefetch_object(list[list.size() - 3]);
    if (list.size() > 1) prefetch_object(store_.find(list[list.size() - 2]->stream));
    Watch& watch = *list.back();
    unset_timer(watch);
    attend(*store_.find(watch.stream), watch, now);
  }
  for (auto at = coordinators_.begin(); at != coordinators_.end();) {
    auto& [until, writer, cursor_writer] = at->second;
    if (writer) writer->tick(now);
    if (cursor_writer) cursor_writer->tick(now);
    if (writer && (writer->superseded() || writer->all_acknowledged())) writer.reset();
    if (cursor_writer && (cursor_writer->superseded() || cursor_writer->open())) cursor_writer.reset();
    if (!writer && !cursor_writer) watches_.at(at->first)->coordinator_timeout = {};
    at = now < until && (writer || cursor_writer) ? std::next(at) : coordinators_.erase(at);
  }
}

void AntiEntropy::attend(Replica& replica, Watch& watch, Time now) {
  const Placement& placement = replica.votes.placement;
  if (!placement.has(options_.self)) return;
  if (replica.standing != Standing::kVoter) {
    rejoin_.retry(replica);
    return wake(watch, now + kInterval);
  }
  const bool busy = std::exchange(watch.changed, false);
  if (is_calm(replica, watch, now)) {
    const bool hears_both = now - watch.cursor_writer.here < kCursorWriterSilentAfter;
    if (is_new_period(replica.id, hears_both ? kCalmGossipInterval : kBusyGossipInterval, watch.last_gossip,
                      now))
      speak(replica, watch, hearers(replica, watch), /*asks=*/false);
    const bool has_tail = replica.commit() < replica.end();
    return wake(watch, std::max(now + kInterval, has_tail ? now : next_batch_due(watch.pace)));
  }
  if (!busy && replica.state_is_stale) store_.save_state(replica);
  report_move(replica, watch, now);

  // The writer may be silent to this node only, so it acts only on what a quorum has just answered.
  const Duties guessed = duties(replica, watch, now);
  const bool has_duties = guessed.recover || guessed.copy_cursor;
  const Duties due =
      has_duties && watch.asking_since ? duties(replica, watch, now, watch.asking_since) : Duties{};
  const bool acts = due.recover || due.copy_cursor;
  if (acts) coordinate(replica, due, now);
  watch.asking_since = has_duties && !acts ? std::optional(watch.asking_since.value_or(now)) : std::nullopt;

  bool unsettled = busy || has_duties || replica.commit() < replica.end() || !placement.moving_to.empty() ||
                   awaits_release(replica);
  const bool asks = !busy || watch.asking_since;
  const bool is_pressing = watch.asking_since || (asks && watch.idle_asks == 0);
  const Duration rest = kInterval * (1U << std::min(watch.idle_asks, kMostAskDoublings)) - kInterval;
  const bool speaks =
      is_pressing || (asks ? now - watch.last_gossip >= rest
                           : is_new_period(replica.id, kBusyGossipInterval, watch.last_gossip, now));
  if (unsettled && !speaks) return wake(watch, now + kInterval);
  const std::vector<NodeId> nodes = hearers(replica, watch);
  unsettled |= !nodes.empty();
  if (speaks) speak(replica, watch, nodes, asks);
  if (unsettled) {
    wake(watch, now + kInterval);
  } else if (replica.checkpoint_at(replica.end()).may_be_sealed()) {
    const Time seal_due = silent_since(replica, watch) + std::max(options_.seal_after, kSoonestSeal);
    wake(watch, std::max(now + kInterval, seal_due));
  }
}

bool AntiEntropy::is_calm(const Replica& replica, const Watch& watch, Time now) {
  return now < next_batch_due(watch.pace) && now >= watch.watchful_until && !watch.asking_since &&
         replica.votes.placement.moving_to.empty() &&
         (replica.commit() == replica.end() || now - watch.writer.here <= kInterval);
}

std::vector<NodeId> AntiEntropy::hearers(const Replica& replica, const Watch& watch) const {
  std::vector<NodeId> nodes = replica.votes.placement.members();
  std::erase_if(nodes, [&](NodeId node) {
    return node == options_.self || !peers_.is_lively(node) ||
           (contains(watch.agreeing, node) && !watch.asking_since);
  });
  return nodes;
}

void AntiEntropy::speak(const Replica& replica, Watch& watch, const std::vector<NodeId>& nodes, bool asks) {
  if (nodes.empty()) return;
  watch.last_gossip = host_.now();
  watch.idle_asks += asks ? 1 : 0;
  // Whoever copies the cursor in a move needs its latest promise.
  const bool with_cursor = asks && !replica.votes.placement.moving_to.empty();
  Gossip gossip = gossip_of(with_cursor ? replica.full_summary() : replica.summary(), replica, watch);
  gossip.wants_reply = asks;
  const PeerMessage message = std::move(gossip);
  for (const NodeId node : nodes) peers_.send(node, message);
}

bool AntiEntropy::lacks_commits(const Replica& replica, const Watch& watch) const {
  return std::ranges::any_of(watch.testimonies, [&](const auto& entry) {
    return entry.second.commit > replica.commit() && host_.now() - entry.second.given <= kTestimonyLifetime;
  });
}

AntiEntropy::Duties AntiEntropy::duties(const Replica& replica, const Watch& watch, Time now,
                                        std::optional<Time> given_since) const {
  const Placement& placement = replica.votes.placement;
  const auto has_lost_release = [&](Time at) {
    return awaits_release(replica) && at - watch.cursor_saved > kReleaseLostAfter;
  };
  // Outside a move, every other duty needs a longer silence than this.
  if (placement.moving_to.empty() && !has_lost_release(now) && now - watch.writer.here <= kWriterSilentAfter)
    return {};
  if (coordinators_.contains(replica.id) ||
      !placement.has_quorum([&](NodeId node) { return peers_.is_lively(node); })) {
    return {};
  }
  Time cutoff = now;
  for (const NodeId node : placement.members()) {
    if (node == options_.self) break;
    if (peers_.is_lively(node)) cutoff -= kInterval;
  }
  const Time since = silent_since(replica, watch, given_since);
  const Duration silence = cutoff - std::max(since, watch.writer.anywhere);
  const bool moving = !placement.moving_to.empty();
  // A node that keeps restarting has always just heard the writer, so a seal goes by the quorum alone.
  const bool seal = cutoff - since > std::max(options_.seal_after, kSoonestSeal) &&
                    replica.checkpoint_at(replica.end()).may_be_sealed();
  const bool has_tail = replica.commit() < replica.end();
  // Nobody who still speaks is fenced. On slow disks, rivals would each do that before the last had finished.
  const bool settle = (has_tail || (moving && !watch.log_settled)) &&
                      silence > kWriterSilentAfter + 2 * peers_.queueing(placement);
  // One that is behind, as on a full disk, can't see what the log needs. Its bids would only break the
  // silence for which the others wait.
  const bool recover = (seal || settle) && !lacks_commits(replica, watch);
  return {.recover = recover,
          .seal = seal && recover,
          .copy_cursor =
              has_lost_release(cutoff) || (moving && !watch.cursor_settled &&
                                           cutoff - watch.cursor_writer.anywhere > kWriterSilentAfter)};
}

void AntiEntropy::coordinate(const Replica& replica, const Duties& duties, Time now) {
  const auto proposer = [&](const Epoch& promised) {
    const uint64_t identity = checksum({}, checksum({}, options_.run) + coordinator_count_++);
    return ProposerOptions{replica.id, replica.votes.placement, identity, send_, promised};
  };
  Coordinator& coordinator = coordinators_[replica.id];
  Duration& timeout = watches_.at(replica.id)->coordinator_timeout;
  timeout = kCoordinatorTimeout.after(timeout);
  coordinator.until = now + timeout + 4 * peers_.queueing(replica.votes.placement);
  if (duties.recover) coordinator.writer.emplace(proposer(replica.votes.promised), now);
  if (duties.seal) coordinator.writer->seal_if_ends_at(replica.mark_at(replica.end()));
  if (duties.copy_cursor) coordinator.cursor_writer.emplace(proposer(replica.votes.cursor.promised), now);
}

void AntiEntropy::report_move(const Replica& replica, Watch& watch, Time now) {
  if (replica.votes.placement.moving_to.empty() || !watch.log_settled || !watch.cursor_settled) return;
  if (watch.move_reported && now - *watch.move_reported < kMoveReportInterval) return;
  watch.move_reported = now;
  host_.on_moved(replica.id, replica.votes.placement);
}

}  // namespace seamgrid::roundlog
