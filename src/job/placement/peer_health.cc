#include "job/placement/peer_health.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;
using std::chrono::microseconds;

/// Of the delays to a machine's mates: that within which it has a majority.
Duration of_a_majority(std::vector<Duration> delays) {
  std::ranges::sort(delays);
  return delays.empty() ? Duration() : delays[(delays.size() - 1) / 2];
}

}  // namespace

void PeerHealth::set_peers(const std::map<NodeId, size_t>& peers) {
  SG_CHECK(!peers.contains(self_));
  std::erase_if(peers_, [&](const auto& peer) { return !peers.contains(peer.first); });
  size_t most = 0;
  for (const auto& [node, shared] : peers) most = std::max(most, shared);
  for (const auto& [node, shared] : peers)
    peers_[node].is_mate = double(shared) > Policy::kMatesShare * double(most);
  mates_ = std::ranges::count_if(peers_, [](const auto& peer) { return peer.second.is_mate; });
}

void PeerHealth::on_vitals(NodeId from, const Vitals& vitals, Time now) {
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (!peer.vitals) peer.back_at = now;
  const Duration overdue = peer.vitals ? now - peer.heard_at - Policy::kBeat : Duration();
  peer.vitals = vitals;
  peer.heard_at = peer.stirred_at = now;
  peer.delay = vitals.echo_us ? (now - Time(microseconds(*vitals.echo_us))) / 2 : Duration();
  peer.worst_delay_s = std::max(peer.worst_delay_s,
                                to_seconds(std::min(std::max(overdue, peer.delay), Policy::kLongestDelay)));
}

void PeerHealth::on_down(NodeId node, Time now) {
  const auto found = peers_.find(node);
  if (found == peers_.end() || !found->second.vitals) return;
  Peer& peer = found->second;
  peer = {.is_mate = peer.is_mate, .probation = Policy::next_probation(peer.probation, now - peer.back_at)};
}

void PeerHealth::on_rounds(NodeId from, Time came_at, Time now) {
  Time& stirred_at = peers_.at(from).stirred_at;
  if (came_at > stirred_at && !is_silent(from, now)) stirred_at = came_at;
}

void PeerHealth::tick(Duration gap, Time now) {
  const double kept = Policy::fading(gap, Policy::kDelayMemory);
  std::vector<Duration> delays;
  for (auto& [node, peer] : peers_) {
    peer.worst_delay_s *= kept;
    if (peer.is_mate && present(node, now) != nullptr) delays.push_back(from_seconds(peer.worst_delay_s));
  }
  patience_ = std::max(Policy::kPatience, Policy::kPatiencePerDelay * of_a_majority(std::move(delays)));
}

Duration PeerHealth::link_delay(Time now) const {
  std::vector<Duration> delays;
  for (const auto& [node, peer] : peers_) {
    if (peer.vitals && peer.is_mate)
      delays.push_back(std::max(peer.delay, now - peer.heard_at - 2 * Policy::kBeat));
  }
  return of_a_majority(std::move(delays));
}

std::optional<int64_t> PeerHealth::echo_for(NodeId node, Time now) const {
  const Peer& peer = peers_.at(node);
  if (!peer.vitals) return std::nullopt;
  return peer.vitals->sent_us + (now - peer.heard_at) / microseconds(1);
}

bool PeerHealth::is_shunned(NodeId peer) const {
  const std::optional<Vitals>& vitals = peers_.at(peer).vitals;
  return vitals && vitals->health == Health::kShunned;
}

bool PeerHealth::is_silent(NodeId node, Time now) const {
  const Peer& peer = peers_.at(node);
  const Duration own =
      std::clamp(Policy::kPatiencePerDelay * from_seconds(peer.worst_delay_s), Policy::kSilence, patience_);
  return now >= peer.stirred_at + (has_prompt_links() ? own : patience_);
}

const Vitals* PeerHealth::present(NodeId peer, Time now) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || !found->second.vitals) return nullptr;
  return now < found->second.heard_at + patience_ && !is_silent(peer, now) ? &*found->second.vitals : nullptr;
}

std::vector<std::pair<NodeId, const Vitals*>> PeerHealth::present_peers(Time now) const {
  std::vector<std::pair<NodeId, const Vitals*>> found;
  for (const auto& [node, peer] : peers_) {
    if (const Vitals* const vitals = present(node, now)) found.emplace_back(node, vitals);
  }
  return found;
}

std::vector<std::pair<NodeId, const Vitals*>> PeerHealth::present_mates(Time now) const {
  auto found = present_peers(now);
  std::erase_if(found, [this](const auto& peer) { return !is_mate(peer.first); });
  return found;
}

bool PeerHealth::has_served_probation(NodeId node, bool is_wanted, Time now) const {
  const Peer& peer = peers_.at(node);
  return now >= peer.back_at + peer.probation / (is_wanted ? Policy::kShortenedBy : 1);
}

bool PeerHealth::has_majority_of(const std::vector<NodeId>& nodes, Time now) const {
  const auto is_here = [&](NodeId node) { return node == self_ || present(node, now) != nullptr; };
  return 2 * std::ranges::count_if(nodes, is_here) > std::ssize(nodes);
}

}  // namespace seamgrid
