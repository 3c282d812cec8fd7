#include "client/core/health.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

// A node can be suspected quickly four times in a row, and twice a second after that.
constexpr Duration kCostOfSuspicion = 500ms;
constexpr Duration kMostOwed = 3 * kCostOfSuspicion;

constexpr Duration kLongestHiccup = 30ms;
constexpr Duration kHiccupFading = 5s;

constexpr Duration kDetourFor = 300ms;

constexpr Duration kFullFor = 3s;
constexpr Duration kLeastPenalty = 1s;
constexpr Duration kMostPenalty = 32s;

template <class Value>
Value median(std::vector<Value>& values, auto better) {
  const auto middle = values.begin() + (values.size() - 1) / 2;
  std::nth_element(values.begin(), middle, values.end(), better);
  return *middle;
}

}  // namespace

std::optional<Time> Health::Node::overdue() const {
  return pinged ? std::optional(std::max(*pinged, last_heard + kQuiet)) : std::nullopt;
}

bool Health::Node::may_be_suspected(Time now) const { return suspicions_paid - now <= kMostOwed; }

void Health::Node::pay_for_suspicion(Time now) {
  suspicions_paid = std::max(suspicions_paid, now) + kCostOfSuspicion;
}

void Health::heard(NodeId id, Time now) {
  Node& node = nodes_[id];
  changed_ |= !node.connected || node.suspected;
  node.connected = true;
  node.suspected = false;
  if (const auto since = node.overdue(); since && *since <= now) {
    if (now - *since <= kLongestHiccup) node.hiccup = std::max(node.hiccup, now - *since);
    node.round_trip += (std::min(now - *since, 2 * node.round_trip + kQuiet) - node.round_trip) / 8;
  }
  node.last_heard = last_heard_ = now;
}

void Health::answered(NodeId id, Time now) {
  Node& node = nodes_[id];
  if (!node.pinged) return;
  node.answered_ping = *std::exchange(node.pinged, std::nullopt);
  node.delay = now - node.answered_ping;
}

void Health::lost(NodeId id, Time now) {
  Node& node = nodes_[id];
  changed_ |= std::exchange(node.connected, false);
  node.pinged.reset();
  node.lagging = false;
  node.trusted_from = std::max(node.trusted_from, now + kLeastPenalty);
}

void Health::blame(NodeId id, Time now) {
  Node& node = nodes_[id];
  if (now < node.trusted_from) return;  // All the streams that it held up count as one offence.
  const bool again = now < node.trusted_from + kMostPenalty;
  node.penalty = again ? std::clamp(2 * node.penalty, kLeastPenalty, kMostPenalty) : kLeastPenalty;
  node.trusted_from = now + node.penalty;
}

void Health::set_late_streams(std::map<NodeId, size_t> counts, Time now) {
  late_streams_ = std::move(counts);
  for (const auto& [id, count] : late_streams_) nodes_[id].full_until = now + kFullFor;
}

bool Health::take_late_stream(NodeId from, NodeId to) {
  if (2 * late_streams_[to] >= std::max<size_t>(late_streams_[from], 1)) return false;
  late_streams_[to]++;
  return true;
}

bool Health::take_ping(NodeId id, Time now) {
  Node& node = nodes_[id];
  if (!node.connected || node.pinged || now < node.answered_ping + node.delay + kQuiet) return false;
  node.pinged = now;
  return true;
}

bool Health::review(Time now) {
  const double faded = to_seconds(now - std::exchange(last_review_, now)) / to_seconds(kHiccupFading);
  for (auto& [id, node] : nodes_) {
    node.hiccup = from_seconds(to_seconds(node.hiccup) * std::max(1 - faded, 0.0));
    if (node.suspected || node.lagging) node.trusted_from = std::max(node.trusted_from, now + kLeastPenalty);
    review_silence(node, now);
  }
  review_lags(now);
  return std::exchange(changed_, false);
}

void Health::review_silence(Node& node, Time now) {
  const std::optional<Time> since = node.overdue();
  if (node.suspected || !since) return;
  const Duration usual = std::max(kShortTimeout + 2 * node.round_trip, node.hiccup + kQuiet);
  if (last_heard_ - *since < (node.may_be_suspected(now) ? usual : usual + kLongTimeout)) return;
  node.suspected = changed_ = true;
  if (!node.lagging) node.pay_for_suspicion(now);
}

void Health::review_lags(Time now) {
  std::vector<Time> answered_pings;
  std::vector<Duration> delays;
  for (const auto& [id, node] : nodes_) {
    if (!usable(id)) continue;
    answered_pings.push_back(node.answered_ping);
    delays.push_back(node.delay);
  }
  if (delays.empty()) return;
  // Times of sending are compared, so a pause of the client itself makes nobody lag.
  const Time overtaking = median(answered_pings, std::greater());
  const Duration usual_delay = median(delays, std::less());
  const Duration timeout = kLagTimeout + 2 * usual_delay;
  for (auto& [id, node] : nodes_) {
    const bool overtaken = node.pinged && std::min(overtaking, node.last_heard) - *node.pinged >= timeout;
    if (node.lagging && !overtaken && node.delay < timeout) {
      node.lagging = false;
      changed_ = true;
    } else if (!node.lagging && overtaken && node.may_be_suspected(now)) {
      node.lagging = changed_ = true;
      node.delay = now - *node.pinged;  // At least.
      node.pay_for_suspicion(now);
    }
    // When most links are slow, a detour would only add to their load.
    if (node.lagging && usual_delay < kLagTimeout) node.slow_until = now + kDetourFor;
  }
}

const Health::Node& Health::state(NodeId node) const {
  static const Node unknown;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? unknown : found->second;
}

bool Health::usable(NodeId node) const { return state(node).connected && !state(node).suspected; }

Detours Health::detours(Time now) const {
  Detours detours;
  for (const auto& [id, node] : nodes_) {
    if (now < node.slow_until) {
      detours.slow.push_back(id);
    } else if (prompt(id)) {
      detours.quick.push_back(id);
    }
  }
  return detours;
}

bool Health::prompt(NodeId node) const { return usable(node) && !state(node).lagging; }

bool Health::trusted(NodeId node, Time now) const {
  return prompt(node) && now >= std::max(state(node).trusted_from, state(node).full_until);
}

}  // namespace seamgrid
