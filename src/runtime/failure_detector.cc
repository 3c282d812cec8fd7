#include "runtime/failure_detector.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace seamgrid {
namespace {

template <class Value>
Value median(std::vector<Value>& values, auto better) {
  const auto middle = values.begin() + (values.size() - 1) / 2;
  std::nth_element(values.begin(), middle, values.end(), better);
  return *middle;
}

}  // namespace

void FailureDetector::watch(Node node, Time now) {
  nodes_.try_emplace(node, Watched{.since = now, .answered_probe = now - Policy::kProbeRest});
}

void FailureDetector::heard(Node id, Time now) {
  Watched& node = nodes_.at(id);
  node.last_heard = now;
  node.paused = {};
}

bool FailureDetector::tick(Time now) {
  const Time before = std::exchange(last_tick_, now);
  if (now - before > Policy::kLivelyWithin) {
    listening_since_ = now;
    for (auto& [id, node] : nodes_) node.paused += now - std::max(before, node.silent_since());
  }
  const double kept = std::max(1 - to_seconds(now - before) / to_seconds(Policy::kHiccupFading), 0.0);
  for (auto& [id, node] : nodes_) node.hiccup = from_seconds(to_seconds(node.hiccup) * kept);
  return review_probes(now);
}

const FailureDetector::Watched* FailureDetector::find(Node node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nullptr : &found->second;
}

bool FailureDetector::is_lively(Node id, Time now) const {
  const Watched* const node = find(id);
  return node != nullptr && node->last_heard > now - Policy::kLivelyWithin;
}

bool FailureDetector::is_absent(Node id, Time now) const {
  const Watched* const node = find(id);
  return node != nullptr && now - last_tick_ <= Policy::kLivelyWithin &&
         now - std::max(listening_since_, node->silent_since()) > Policy::kAbsentAfter;
}

bool FailureDetector::is_dead(Node id, Duration after, Time now) const {
  return is_absent(id, now) && now - find(id)->silent_since() - find(id)->paused > after;
}

bool FailureDetector::is_suspect(Node id) const {
  const Watched* const node = find(id);
  return node != nullptr && node->suspect;
}

bool FailureDetector::take_probe(Node id, Time now, Duration rest) {
  Watched& node = nodes_.at(id);
  if (node.probed || now < node.answered_probe + node.delay + rest) return false;
  node.probed = now;
  return true;
}

void FailureDetector::answered(Node id, Time now) {
  Watched& node = nodes_.at(id);
  if (!node.probed) return;
  node.answered_probe = *std::exchange(node.probed, std::nullopt);
  node.measured_delay = node.delay = now - node.answered_probe;
  if (node.delay <= Policy::kLongestHiccup) node.hiccup = std::max(node.hiccup, node.delay);
}

Duration FailureDetector::queueing(Node id) const {
  const Watched* const node = find(id);
  if (node == nullptr) return {};
  return std::max(node->measured_delay, node->probed ? node->silent_since() - *node->probed : Duration());
}

bool FailureDetector::review_probes(Time now) {
  if (std::ranges::none_of(nodes_,
                           [](const auto& each) { return each.second.probed || each.second.suspect; }))
    return false;
  // Times of sending are compared, which a pause of the watcher doesn't change.
  Time by_any;
  std::vector<Time> answered_probes;
  std::vector<Duration> delays;
  for (const auto& [id, node] : nodes_) {
    if (node.suspect) continue;
    by_any = std::max(by_any, node.answered_probe);
    if (!node.probed && now - node.answered_probe - node.delay > Policy::kLongestHiccup)
      continue;  // It rests.
    answered_probes.push_back(node.answered_probe);
    delays.push_back(node.delay);
  }
  const Time by_most = delays.empty() ? Time() : median(answered_probes, std::greater());
  if (!delays.empty()) usual_delay_ = median(delays, std::less());

  const Duration timeout = Policy::kLeastTimeout + 2 * usual_delay_;
  bool changed = false;
  for (auto& [id, node] : nodes_) {
    const bool may_be_suspected = node.suspicions_paid - now <= Policy::kMostOwed;
    const Duration wait = may_be_suspected ? timeout : Policy::kLivelyWithin;
    const Time heard = node.silent_since();
    const bool overtaken = node.probed && (std::min(by_most, heard) - *node.probed >= wait ||
                                           by_any - std::max(*node.probed, heard) >=
                                               std::max(wait, node.hiccup + Policy::kProbeRest));
    if (node.suspect) {
      if (overtaken || (node.delay >= timeout && by_any != Time())) continue;
    } else {
      if (!overtaken) continue;
      node.delay = Policy::kAbsentAfter;  // Until it answers.
      node.suspicions_paid = std::max(node.suspicions_paid, now) + Policy::kCostOfSuspicion;
    }
    node.suspect = !node.suspect;
    changed = true;
  }
  return changed;
}

}  // namespace seamgrid
