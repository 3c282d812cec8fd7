#include "log/replication/peers.h"

#include "base/log.h"
#include "base/pack.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBeatInterval = FailureDetector::Policy::kHeartbeat;
constexpr Duration kLivelyWithin = FailureDetector::Policy::kLivelyWithin;
constexpr Duration kStallOfAFullLink = 1s;
/// Less than another machine takes to get this one's name, and to join in its place.
constexpr Duration kAnswerLasts = 3s;
/// A stamp is written this long before the heartbeat that should carry it.
constexpr Duration kStampLead = 20ms;
/// A node that writes nothing else still writes stamps, or a copy of its disk would never be seen to age.
constexpr Duration kQuietStampInterval = 3 * kBeatInterval - kStampLead;

}  // namespace

Peers::Peers(const ServiceOptions& options, Store& store, Host& host, Handlers handlers)
    : options_(options),
      store_(store),
      host_(host),
      handlers_(std::move(handlers)),
      last_beat_(host.now() - kBeatInterval) {
  NodeRecord& node = store.node();
  if (node.stamp == 0) node.stamp = node.told_others = node.stamp_offset + store.journal().synced_frame();
  journal_went_back_ = store.journal().synced_frame() != 0 && node.stamp < options.noted_stamp;
  // Stamps grow more slowly than this, so a run outgrows any earlier one that went on from the same disk.
  node.stamp = std::max<uint64_t>(node.stamp + 1, options.started_at.time_since_epoch() / 1ms);
}

void Peers::set_cluster(const ClusterInfo& cluster) {
  members_ = cluster.members;
  for (const NodeId node : members_) {
    if (node != options_.self) meet(node).is_wanted = true;
  }
  may_have_parted_ = true;
}

void Peers::part() {
  const auto is_outsider = [&](const auto& known) { return !contains(members_, known.first); };
  may_have_parted_ |= std::ranges::any_of(peers_, is_outsider);
}

void Peers::meet(const Placement& placement) {
  for (const NodeId node : placement.members()) {
    if (node != options_.self) meet(node).is_wanted = true;
  }
}

Peers::Peer& Peers::meet(NodeId node) {
  const auto [peer, is_new] = peers_.try_emplace(node);
  if (is_new) detector_.watch(node, host_.now());
  return peer->second;
}

void Peers::review_wanted() {
  std::set<NodeId> wanted(members_.begin(), members_.end());
  for (const auto& [id, replica] : store_.replicas()) {
    const Placement& placement = replica.votes.placement;
    wanted.insert(placement.replicas.begin(), placement.replicas.end());
    wanted.insert(placement.moving_to.begin(), placement.moving_to.end());
  }
  for (auto& [node, known] : peers_) known.is_wanted = wanted.contains(node);
  std::erase_if(store_.node().witnessed,
                [&](const auto& stamp) { return !wanted.contains(stamp.first) && !is_known(stamp.first); });
}

/// A stamp from before two nodes parted would later make a whole disk look old.
void Peers::forget_strangers() {
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [node, known] = entry;
    if (known.is_wanted || (is_lively(node) && !known.hello.only_answers)) return false;
    detector_.forget(node);
    std::erase_if(store_.node().witnessed, [&](const auto& stamp) { return stamp.first == entry.first; });
    return true;
  });
}

void Peers::tick() {
  const Time now = host_.now();
  if (now - last_beat_ < kBeatInterval - kStampLead) return;
  if (last_stamp_ <= last_beat_) advance_stamp(now);
  if (now - last_beat_ < kBeatInterval) return;
  detector_.tick(now);
  last_beat_ = now;

  if (std::exchange(may_have_parted_, false)) review_wanted();
  forget_strangers();
  for (auto& [node, known] : peers_) {
    if (reaches(node)) known.last_reached = now;
    if (known.unechoed == 0 && known.stamp > known.hello.yours.count)
      std::tie(known.unechoed, known.unechoed_since) = std::pair(known.stamp, now);
    greet(node, known);
  }
}

/// A peer's count grows only once it has compared it with its memory. Or an old disk that ran for long enough
/// out of its hearing would look new.
std::vector<NodeId> Peers::silent() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (!is_lively(node)) nodes.push_back(node);
  }
  return nodes;
}

void Peers::advance_stamp(Time now) {
  Journal& journal = store_.journal();
  const bool is_quiet = store_.last_vote_frame() < stamp_frame_;
  if (journal.synced_frame() < stamp_frame_ || (is_quiet && now - last_stamp_ < kQuietStampInterval)) return;
  last_stamp_ = now;
  NodeRecord& record = store_.node();
  record.stamp++;
  std::vector<NodeId> told;
  for (const auto& [node, known] : peers_) {
    if (known.has_checked) record.told[told.emplace_back(node)] = record.stamp;
  }
  stamp_frame_ = journal.open_frame();
  store_.save_node();
  journal.when_synced(stamp_frame_, [this, told = std::move(told), stamp = record.stamp, is_quiet] {
    if (!is_quiet) stamp_to_note_ = stamp;
    for (const NodeId node : told) {
      if (is_known(node)) peers_.at(node).stamp = stamp;
    }
  });
}

void Peers::greet(NodeId node, const Peer& peer) {
  Hello hello{.mine = {options_.run, peer.stamp},
              .your_run = peer.hello.mine.run,
              .yours = witnessed(node),
              .cluster = store_.node().cluster,
              .hears_you = is_recent(peer.last_heard_directly),
              .only_answers = !peer.is_wanted,
              .found_old_at = store_.node().found_old_at};
  for (const auto& [other, known] : peers_) {
    if (!reaches(other)) hello.unreached.push_back(other);
  }
  std::ranges::copy_if(peer.hello.unreached, std::back_inserter(hello.bridged),
                       [&](NodeId other) { return reaches(other); });
  const PeerMessage message = std::move(hello);
  host_.send_to_peer(node, message);
  send_round(node, message);
}

void Peers::send(NodeId node, const PeerMessage& message) {
  // A full link stalls now and then, and going round would fill two.
  const bool was_just_reached =
      is_known(node) && peers_.at(node).last_reached > host_.now() - kStallOfAFullLink - 2 * queueing(node);
  if (was_just_reached || !send_round(node, message)) host_.send_to_peer(node, message);
}

bool Peers::send_round(NodeId node, const PeerMessage& message) {
  if (reaches(node)) return false;
  auto via = std::ranges::find_if(peers_, [&](const auto& other) {
    return reaches(other.first) && contains(other.second.hello.bridged, node);
  });
  if (via == peers_.end()) {  // None has said so yet, or they are of an earlier release.
    via = std::ranges::find_if(peers_, [&](const auto& other) {
      return reaches(other.first) && !contains(other.second.hello.unreached, node);
    });
  }
  if (via == peers_.end()) return false;
  host_.send_to_peer(via->first, Forwarded{options_.self, node, Blob(pack(message))});
  return true;
}

void Peers::heard(NodeId node, bool directly) {
  const bool returns = !is_lively(node);
  Peer& sender = meet(node);
  detector_.heard(node, host_.now());
  if (directly) sender.last_heard_directly = host_.now();
  if (returns) handlers_.on_return(node);
}

void Peers::on_hello(NodeId node, const Hello& hello) {
  Peer& sender = peers_.at(node);
  check_disk(node, hello.yours);
  check_peers_disk(node, hello.found_old_at);
  if (hello.your_run == options_.run && !std::exchange(sender.has_checked, true))
    last_answered_beat_ = last_beat_;
  if (hello.yours.count < sender.unechoed) {
    sender.beats_without_echo++;
  } else if (std::exchange(sender.unechoed, 0) != 0) {
    sender.beats_before_last_echo = std::exchange(sender.beats_without_echo, 0);
    last_answered_beat_ = std::max(last_answered_beat_, std::optional(sender.unechoed_since));
  }
  if (hello.mine.count > witnessed(node).count) {
    auto& stamps = store_.node().witnessed;
    std::erase_if(stamps, [&](const auto& stamp) { return stamp.first == node; });
    stamps.emplace_back(node, hello.mine);
  }
  if (std::exchange(sender.hello, hello).mine.run != hello.mine.run) {
    sender.last_reached.reset();
    if (sender.is_wanted || !hello.only_answers) greet(node, sender);
    handlers_.on_return(node);
  }
}

void Peers::check_disk(NodeId node, const Stamp& remembered) {
  NodeRecord& record = store_.node();
  const auto told = record.told.find(node);
  if (remembered.count <= std::max(record.told_others, told != record.told.end() ? told->second : 0)) return;
  // All that was lost is now accounted for, even if a peer that is away remembers a later stamp.
  constexpr uint64_t kPastAnyLostStamp = uint64_t{1} << 32;
  // A clock went back, or another machine has stood in for this one since this run began.
  const bool may_have_twin = remembered.count >= record.stamp;
  if (may_have_twin) record.stamp = remembered.count + kPastAnyLostStamp;
  record.found_old_at = record.told_others = record.stamp;
  if (!std::exchange(disk_was_old_, true) || may_have_twin) {
    log_warning("the journal has less than this node once wrote; it will catch up before it votes");
    record.known_old = true;
    handlers_.on_old_disk(may_have_twin);
  }
  store_.save_node();
}

void Peers::check_peers_disk(NodeId node, uint64_t found_old_at) {
  uint64_t& known = peers_.at(node).found_old_at;
  if (found_old_at <= known) return;
  known = found_old_at;
  const uint64_t seen = witnessed(node).count;
  if (seen != 0 && seen <= found_old_at) store_.note_gone_back(node);
}

bool Peers::is_answered() const { return last_answered_beat_ > host_.now() - kAnswerLasts; }

Stamp Peers::witnessed(NodeId node) const {
  const auto& stamps = store_.node().witnessed;
  const auto found = std::ranges::find(stamps, node, &std::pair<NodeId, Stamp>::first);
  return found == stamps.end() ? Stamp{} : found->second;
}

Duration Peers::queueing(NodeId node) const {
  constexpr uint32_t kIdleBeats = 2;
  constexpr uint32_t kMostBeats = 300;
  const auto found = peers_.find(node);
  if (found == peers_.end()) return {};
  const uint32_t beats = std::max(found->second.beats_without_echo, found->second.beats_before_last_echo);
  return kBeatInterval * (std::clamp(beats, kIdleBeats, kMostBeats) - kIdleBeats);
}

Duration Peers::queueing(const Placement& placement) const {
  std::optional<Duration> least;
  for (const NodeId node : placement.members()) {
    const Duration wait = queueing(node);
    const auto answers = [&](NodeId other) { return is_lively(other) && queueing(other) <= wait; };
    if ((!least || wait < *least) && placement.has_quorum(answers)) least = wait;
  }
  return least.value_or(Duration());
}

DiskAge Peers::disk_age() const {
  DiskAge age{.known_old = store_.node().known_old, .is_suspect = store_.node().is_suspect};
  for (const auto& [node, known] : peers_) {
    if (known.has_checked) age.compared_with.push_back(node);
  }
  return age;
}

bool Peers::is_recent(const std::optional<Time>& heard) const { return heard > host_.now() - kLivelyWithin; }

bool Peers::reaches(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.hello.hears_you &&
         is_recent(found->second.last_heard_directly);
}

}  // namespace seamgrid::roundlog
