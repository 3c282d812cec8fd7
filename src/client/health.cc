#include "client/health.h"

#include <algorithm>
#include <utility>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

// A node can be suspected quickly four times in a row, and twice a second after that.
constexpr Duration kCostOfSuspicion = 500ms;
constexpr Duration kMostOwed = 3 * kCostOfSuspicion;

constexpr Duration kLongestHiccup = 30ms;
constexpr Duration kHiccupFading = 5s;

constexpr Duration kLeastPenalty = 1s;
constexpr Duration kMostPenalty = 32s;

}  // namespace

void Health::heard(NodeId id, Time now) {
  Node& node = nodes_[id];
  changed_ |= !node.connected || node.suspected;
  node.connected = true;
  node.suspected = false;
  if (const auto pinged = std::exchange(node.pinged, std::nullopt)) {
    if (now - *pinged <= kLongestHiccup) node.hiccup = std::max(node.hiccup, now - *pinged);
    node.round_trip += (std::min(now - *pinged, 2 * node.round_trip + kQuiet) - node.round_trip) / 8;
  }
  node.last_heard = last_heard_ = now;
}

void Health::lost(NodeId id, Time now) {
  Node& node = nodes_[id];
  changed_ |= std::exchange(node.connected, false);
  node.pinged.reset();
  node.trusted_from = std::max(node.trusted_from, now + kLeastPenalty);
}

void Health::blame(NodeId id, Time now) {
  Node& node = nodes_[id];
  if (now < node.trusted_from) return;  // All the streams that it held up count as one offence.
  const bool again = now < node.trusted_from + kMostPenalty;
  node.penalty = again ? std::clamp(2 * node.penalty, kLeastPenalty, kMostPenalty) : kLeastPenalty;
  node.trusted_from = now + node.penalty;
}

bool Health::take_late_stream(NodeId from, NodeId to) {
  if (2 * late_streams_[to] >= std::max<size_t>(late_streams_[from], 1)) return false;
  late_streams_[to]++;
  return true;
}

bool Health::take_ping(NodeId id, Time now) {
  Node& node = nodes_[id];
  if (!node.connected || node.pinged || now - node.last_heard < kQuiet) return false;
  node.pinged = now;
  return true;
}

bool Health::review(Time now) {
  const double faded = to_seconds(now - std::exchange(last_review_, now)) / to_seconds(kHiccupFading);
  for (auto& [id, node] : nodes_) {
    node.hiccup = from_seconds(to_seconds(node.hiccup) * std::max(1 - faded, 0.0));
    if (node.suspected) node.trusted_from = std::max(node.trusted_from, now + kLeastPenalty);
    if (node.suspected || !node.pinged) continue;
    const Duration usual = std::max(kShortPatience + 2 * node.round_trip, node.hiccup + kQuiet);
    const Duration patience = node.suspicions_paid - now <= kMostOwed ? usual : usual + kLongPatience;
    if (last_heard_ - *node.pinged < patience) continue;
    node.suspected = changed_ = true;
    node.suspicions_paid = std::max(node.suspicions_paid, now) + kCostOfSuspicion;
  }
  return std::exchange(changed_, false);
}

const Health::Node& Health::state(NodeId node) const {
  static const Node unknown;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? unknown : found->second;
}

bool Health::usable(NodeId node) const { return state(node).connected && !state(node).suspected; }

bool Health::trusted(NodeId node, Time now) const { return usable(node) && now >= state(node).trusted_from; }

}  // namespace seamgrid
