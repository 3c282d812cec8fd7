#include "log/replication/anti_entropy.h"

#include "base/hash.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 150ms;
/// Timers are rounded down to this, so that many streams' messages share a packet.
constexpr Duration kTimerGrain = kInterval / 2;
constexpr Duration kBusyGossipInterval = 1s;
/// Longer than a writer with a tail ever keeps quiet. Each replica waits an interval more than the one
/// before.
constexpr Duration kWriterSilentAfter = 300ms;
constexpr Duration kCoordinatorTimeout = 5s;
constexpr Duration kMoveReportInterval = 2s;

bool agrees(const Replica& replica, const Summary& other) {
  const Votes& votes = replica.votes;
  return other.cursor && other.cursor->version == votes.cursor.version && other.released == votes.released &&
         other.commit == replica.mark_at(replica.commit()) && other.incarnations == votes.incarnations &&
         other.placement.version == votes.placement.version;
}

}  // namespace

void AntiEntropy::wake(StreamId stream, Watch& watch, Time due) {
  due -= due.time_since_epoch() % kTimerGrain;
  if (due >= watch.due) return;
  timers_.erase({watch.due, stream});
  timers_.emplace(watch.due = due, stream);
}

void AntiEntropy::on_change(StreamId stream) {
  Watch& watch = watches_.at(stream);
  watch.changed = true;
  watch.agreeing.clear();
  wake(stream, watch, host_.now() + kInterval);
}

void AntiEntropy::on_new_placement(StreamId stream) {
  forget(stream);
  const Time now = host_.now();
  watches_[stream] = {.last_gossip = now, .writer = {now, now}, .cursor_writer = {now, now}};
  on_change(stream);
}

void AntiEntropy::announce(const Replica& replica) {
  const PeerMessage gossip = gossip_of(replica.summary(), replica.id, watches_.at(replica.id));
  for (const NodeId node : replica.votes.placement.members()) {
    if (node != options_.self) peers_.send(node, gossip);
  }
}

void AntiEntropy::forget(StreamId stream) {
  coordinators_.erase(stream);
  if (const auto watch = watches_.extract(stream)) timers_.erase({watch.mapped().due, stream});
}

void AntiEntropy::on_peer_return(NodeId node) {
  for (const auto& [stream, replica] : store_.replicas()) {
    if (!replica.votes.placement.has(node)) continue;
    Watch& watch = watches_.at(stream);
    if (!contains(watch.agreeing, node)) wake(stream, watch, host_.now() + kInterval);
  }
}

void AntiEntropy::on_request(const Request& request) {
  Watch& watch = watches_.at(request.stream);
  if (std::holds_alternative<Append>(request.body) || std::holds_alternative<Prepare>(request.body)) {
    watch.writer = {host_.now(), host_.now()};
  }
  if (std::holds_alternative<SaveCursor>(request.body) || std::holds_alternative<ClaimCursor>(request.body)) {
    watch.cursor_writer = {host_.now(), host_.now()};
  }
  watch.log_settled |= std::holds_alternative<Commit>(request.body);
  watch.cursor_settled |= std::holds_alternative<Release>(request.body);
}

void AntiEntropy::on_reply(NodeId from, const Reply& reply) {
  const auto found = coordinators_.find(reply.stream);
  if (found == coordinators_.end()) return;
  if (found->second.writer) found->second.writer->receive(from, reply, host_.now());
  if (found->second.cursor_writer) found->second.cursor_writer->receive(from, reply, host_.now());
}

Gossip AntiEntropy::gossip_of(Summary summary, StreamId stream, const Watch& watch) const {
  const auto silent_ms = [&](const Heard& heard) {
    return static_cast<uint32_t>(std::min<int64_t>((host_.now() - heard.here) / 1ms, UINT32_MAX));
  };
  return {.stream = stream,
          .summary = std::move(summary),
          .writer_silent_ms = silent_ms(watch.writer),
          .cursor_writer_silent_ms = silent_ms(watch.cursor_writer)};
}

void AntiEntropy::on_gossip(NodeId from, Replica& replica, const Gossip& gossip) {
  Watch& watch = watches_.at(replica.id);
  const Time now = host_.now();
  watch.writer.anywhere = std::max(watch.writer.anywhere, now - 1ms * gossip.writer_silent_ms);
  watch.cursor_writer.anywhere =
      std::max(watch.cursor_writer.anywhere, now - 1ms * gossip.cursor_writer_silent_ms);
  if (agrees(replica, gossip.summary) && !contains(watch.agreeing, from)) watch.agreeing.push_back(from);
  // A writer that reaches this replica will send what it lacks, or else tell it to fetch.
  const bool is_fed = replica.standing == Standing::kVoter && now - watch.writer.here < kWriterSilentAfter;
  if (!is_fed && rejoin_.heeds(replica, gossip.summary) && is_behind(replica, gossip.summary) &&
      replica.votes.placement.has(options_.self)) {
    repair_.request(replica, from);
  }
  if (gossip.wants_reply) peers_.send(from, gossip_of(replica.full_summary(), replica.id, watch));
}

void AntiEntropy::tick() {
  const Time now = host_.now();
  while (!timers_.empty() && timers_.begin()->first <= now) {
    const StreamId stream = timers_.extract(timers_.begin()).value().second;
    Watch& watch = watches_.at(stream);
    watch.due = Time::max();
    attend(*store_.find(stream), watch, now);
  }
  for (auto at = coordinators_.begin(); at != coordinators_.end();) {
    auto& [until, writer, cursor_writer] = at->second;
    if (writer) writer->tick(now);
    if (cursor_writer) cursor_writer->tick(now);
    if (writer && (writer->superseded() || writer->all_acknowledged())) writer.reset();
    if (cursor_writer && (cursor_writer->superseded() || cursor_writer->open())) cursor_writer.reset();
    at = now < until && (writer || cursor_writer) ? std::next(at) : coordinators_.erase(at);
  }
}

void AntiEntropy::attend(Replica& replica, Watch& watch, Time now) {
  const Placement& placement = replica.votes.placement;
  if (!placement.has(options_.self)) return;
  if (replica.standing != Standing::kVoter) {
    rejoin_.retry(replica);
    return wake(replica.id, watch, now + kInterval);
  }
  const bool busy = std::exchange(watch.changed, false);
  if (!busy && replica.state_is_stale) store_.save_state(replica);
  report_move(replica, watch, now);

  // The writer may be silent to this node only, so it asks the others first.
  const Duties due = duties(replica, watch, now);
  const bool has_duties = due.recover || due.copy_cursor;
  if (has_duties && watch.has_asked_around) coordinate(replica, due, now);
  watch.has_asked_around = has_duties && !watch.has_asked_around;

  bool unsettled = busy || has_duties || replica.commit() < replica.end() || !placement.moving_to.empty();
  const bool asks = !busy || watch.has_asked_around;
  if (asks || now - watch.last_gossip >= kBusyGossipInterval) {
    watch.last_gossip = now;
    Gossip gossip = gossip_of(asks ? replica.full_summary() : replica.summary(), replica.id, watch);
    gossip.wants_reply = asks;
    const PeerMessage message = std::move(gossip);
    for (const NodeId node : placement.members()) {
      if (node == options_.self || !peers_.is_lively(node)) continue;
      if (contains(watch.agreeing, node) && !watch.has_asked_around) continue;
      peers_.send(node, message);
      unsettled = true;
    }
  }
  if (unsettled) {
    wake(replica.id, watch, now + kInterval);
  } else if (replica.checkpoint_at(replica.end()).may_be_sealed()) {
    wake(replica.id, watch, std::max(now + kInterval, watch.writer.anywhere + options_.seal_after));
  }
}

AntiEntropy::Duties AntiEntropy::duties(const Replica& replica, const Watch& watch, Time now) const {
  const Placement& placement = replica.votes.placement;
  if (coordinators_.contains(replica.id) ||
      !placement.has_quorum([&](NodeId node) { return peers_.is_lively(node); })) {
    return {};
  }
  Time cutoff = now;
  for (const NodeId node : placement.members()) {
    if (node == options_.self) break;
    if (peers_.is_lively(node)) cutoff -= kInterval;
  }
  const Duration silence = cutoff - watch.writer.anywhere;
  const bool moving = !placement.moving_to.empty();
  const bool seal = silence > options_.seal_after && replica.checkpoint_at(replica.end()).may_be_sealed();
  const bool has_tail = replica.commit() < replica.end();
  // Nobody who still speaks is fenced. On slow disks, rivals would each do that before the last had finished.
  return {.recover = seal || ((has_tail || (moving && !watch.log_settled)) && silence > kWriterSilentAfter),
          .seal = seal,
          .copy_cursor =
              moving && !watch.cursor_settled && cutoff - watch.cursor_writer.anywhere > kWriterSilentAfter};
}

void AntiEntropy::coordinate(const Replica& replica, const Duties& duties, Time now) {
  const auto proposer = [&](const Epoch& promised) {
    const uint64_t identity = checksum({}, checksum({}, options_.run) + coordinator_count_++);
    return ProposerOptions{replica.id, replica.votes.placement, identity, send_, promised};
  };
  Coordinator& coordinator = coordinators_[replica.id];
  coordinator.until = now + kCoordinatorTimeout;
  if (duties.recover) coordinator.writer.emplace(proposer(replica.votes.promised), now);
  if (duties.seal) coordinator.writer->seal(now);
  if (duties.copy_cursor) coordinator.cursor_writer.emplace(proposer(replica.votes.cursor.promised), now);
}

void AntiEntropy::report_move(const Replica& replica, Watch& watch, Time now) {
  if (replica.votes.placement.moving_to.empty() || !watch.log_settled || !watch.cursor_settled) return;
  if (watch.move_reported && now - *watch.move_reported < kMoveReportInterval) return;
  watch.move_reported = now;
  host_.on_moved(replica.id, replica.votes.placement);
}

}  // namespace seamgrid::roundlog
