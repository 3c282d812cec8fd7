#include "log/replication/peers.h"

#include <spdlog/spdlog.h>

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBeatInterval = 100ms;
constexpr Duration kLivelyWithin = 400ms;
constexpr Duration kAbsentAfter = 1s;

}  // namespace

Peers::Peers(const ServiceOptions& options, Store& store, Host& host, Handlers handlers)
    : options_(options),
      store_(store),
      host_(host),
      handlers_(std::move(handlers)),
      count_at_start_(store.node().stamp_offset + store.journal().synced_frame()),
      synced_count_(count_at_start_),
      listening_since_(host.now()),
      last_beat_(host.now() - kBeatInterval) {}

Peers::Peer& Peers::peer(NodeId node) { return peers_.try_emplace(node, Peer{host_.now()}).first->second; }

void Peers::meet(const Placement& placement) {
  for (const NodeId node : placement.members()) {
    if (node != options_.self && !std::exchange(peer(node).shares_streams, true)) greet(node, peer(node));
  }
}

/// A stamp from before two nodes parted would later make a whole disk look old.
void Peers::forget_strangers() {
  std::set<NodeId> sharing;
  for (const auto& [id, replica] : store_.replicas()) {
    const Placement& placement = replica.votes.placement;
    sharing.insert(placement.replicas.begin(), placement.replicas.end());
    sharing.insert(placement.moving_to.begin(), placement.moving_to.end());
  }
  const auto is_stranger = [&](const auto& known) { return !sharing.contains(known.first); };
  std::erase_if(peers_, is_stranger);
  stamps_changed_ |= std::erase_if(store_.node().witnessed, is_stranger) > 0;
}

void Peers::tick() {
  const Time now = host_.now();
  if (now - last_beat_ < kBeatInterval) return;
  if (now - last_beat_ > kLivelyWithin) listening_since_ = now;  // The silence was this node's own pause.
  last_beat_ = now;

  if (std::exchange(may_have_parted_, false)) forget_strangers();
  if (!store_.backlogged() && std::exchange(stamps_changed_, false)) store_.save_node();
  // Frames that only record others' stamps don't count, or idle nodes would keep each other writing.
  const uint64_t synced = store_.journal().synced_frame();
  if (synced >= offset_frame_) {
    synced_count_ = store_.node().stamp_offset + std::min(synced, store_.last_vote_frame());
  }
  for (const auto& [node, known] : peers_) {
    if (known.shares_streams) greet(node, known);
  }
}

void Peers::greet(NodeId node, const Peer& peer) {
  const Stamp mine{options_.run, peer.has_checked ? synced_count_ : 0};
  host_.send_to_peer(node, Hello{mine, peer.run, witnessed(node)});
}

void Peers::heard(NodeId node) {
  const bool returns = !is_lively(node);
  peer(node).last_heard = host_.now();
  if (returns) handlers_.on_return(node);
}

void Peers::on_hello(NodeId node, const Hello& hello) {
  Peer& sender = peer(node);
  check_disk(hello.yours);
  sender.has_checked |= hello.your_run == options_.run;
  if (sender.shares_streams && hello.mine.count > witnessed(node).count) {
    auto& stamps = store_.node().witnessed;
    std::erase_if(stamps, [&](const auto& stamp) { return stamp.first == node; });
    stamps.emplace_back(node, hello.mine);
    stamps_changed_ = true;
  }
  if (std::exchange(sender.run, hello.mine.run) != hello.mine.run) {
    greet(node, sender);
    handlers_.on_return(node);
  }
}

void Peers::check_disk(const Stamp& remembered) {
  if (remembered.run == options_.run || remembered.count <= count_at_start_) return;
  if (!std::exchange(disk_was_old_, true)) {
    spdlog::warn("the journal has less than this node once wrote; it will catch up before it votes");
    handlers_.on_old_disk();
  }
  NodeRecord& node = store_.node();
  if (node.stamp_offset + store_.last_vote_frame() <= remembered.count) {
    node.stamp_offset = remembered.count + 1;
    offset_frame_ = store_.journal().open_frame();
    store_.save_node();
  }
}

Stamp Peers::witnessed(NodeId node) const {
  const auto& stamps = store_.node().witnessed;
  const auto found = std::ranges::find(stamps, node, &std::pair<NodeId, Stamp>::first);
  return found == stamps.end() ? Stamp{} : found->second;
}

bool Peers::is_lively(NodeId node) const {
  if (node == options_.self) return true;
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.last_heard > host_.now() - kLivelyWithin;
}

bool Peers::is_absent(NodeId node) const {
  const auto found = peers_.find(node);
  const Time now = host_.now();
  if (found == peers_.end() || now - last_beat_ > kLivelyWithin) return false;
  const Peer& known = found->second;
  return now - std::max(listening_since_, known.last_heard.value_or(known.known_since)) > kAbsentAfter;
}

}  // namespace seamgrid::roundlog
