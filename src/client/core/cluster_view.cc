#include "client/core/cluster_view.h"

#include <algorithm>

namespace seamgrid {

using namespace routing;

void ClusterView::heard(NodeId id, Time now) {
  if (!connected(id)) {
    detector_.watch(id, now);
    nodes_[id].prompt = changed_ = true;
  } else if (!detector_.is_lively(id, now)) {
    all_drain_until_ = now + kLongestDrain;
  }
  detector_.heard(id, now);
}

void ClusterView::on_ping(NodeId id, const wire::Ping& ping, Time now) {
  Node& node = nodes_[id];
  if (ping.load) node.load = ping.load;
  if (ping.unasked) return;
  detector_.answered(id, now);
  if (const auto trial = std::exchange(node.trial, std::nullopt)) node.has_trial_won &= now >= trial->wins_at;
}

void ClusterView::lost(NodeId id, Time now) {
  changed_ |= connected(id);
  detector_.forget(id);
  Node& node = nodes_[id];
  node = {.trusted_from = std::max(node.trusted_from, now + kProbation.first), .probation = node.probation};
}

void ClusterView::blame(NodeId id, Time now) {
  Node& node = nodes_[id];
  if (now < node.trusted_from) return;  // All the streams that it held up count as one offence.
  const bool again = now < node.trusted_from + kProbation.longest;
  node.probation = kProbation.after(again ? node.probation : Duration());
  node.trusted_from = now + node.probation;
}

bool ClusterView::take_ping(NodeId node, Time now, bool in_use) {
  using Policy = FailureDetector::Policy;
  const Duration rest = in_use || !prompt(node) ? Policy::kProbeRest : Policy::kHeartbeat;
  return connected(node) && detector_.take_probe(node, now, rest);
}

bool ClusterView::review(Time now) {
  detector_.tick(now);
  // When most links are slow, relaying would only add to their load.
  const bool may_relay = detector_.usual_delay() < FailureDetector::Policy::kLeastTimeout;
  any_slow_ = false;
  for (auto& [id, node] : nodes_) {
    if (!connected(id)) continue;
    const bool suspect = detector_.is_suspect(id) && !is_own(id);
    const bool prompt = !suspect && !detector_.is_absent(id, now) && !(node.load && node.load->stalled);
    changed_ |= std::exchange(node.prompt, prompt) != prompt;
    if (!prompt) node.trusted_from = std::max(node.trusted_from, now + kProbation.first);
    // A relay would win any race against a backlog, and only add to the load that made it.
    if (!may_relay || !detector_.is_lively(id, now)) node.drains_until = now + kLongestDrain;
    if (!suspect) node.drains_until = now;
    if (!suspect || !detector_.is_lively(id, now)) node.late_since = now;
    const bool lags = suspect && now >= std::min(std::max(node.drains_until, all_drain_until_),
                                                 node.late_since + kLongestExcuse);
    node.has_trial_won = lags && (node.has_trial_won || (node.trial && now >= node.trial->wins_at));
    if (node.has_trial_won) node.relayed_until = now + kRelayFor;
    node.is_relayed = now < node.relayed_until;
    any_slow_ |= node.slow = lags || node.is_relayed;
  }
  return std::exchange(changed_, false);
}

const ClusterView::Node& ClusterView::state(NodeId node) const {
  static const Node unknown;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? unknown : found->second;
}

std::optional<double> ClusterView::load(NodeId node) const {
  const std::optional<wire::Load>& load = state(node).load;
  return load ? std::optional(load->busy + load->queue_s / to_seconds(kFullQueue)) : std::nullopt;
}

double ClusterView::draw_load(NodeId node) {
  const double known = load(node).value_or(0);
  return is_own(node) && known < kOwnNodeFull ? -kLoadNoise : known + kLoadNoise * chance();
}

bool ClusterView::is_overloaded(NodeId node) const {
  const std::optional<wire::Load>& load = state(node).load;
  return load && 2 * load->queue_s > to_seconds(kFullQueue);
}

bool ClusterView::is_less_loaded(NodeId node, NodeId than) const {
  return load(node).value_or(0) + kLoadNoise / 2 < load(than).value_or(0);
}

bool ClusterView::should_move(double work_per_s, NodeId from, NodeId to) {
  const std::optional<wire::Load>& source = state(from).load;
  const std::optional<wire::Load>& target = state(to).load;
  if (!source || !target || !(source->work_per_s > 0)) return false;
  // A node that has done no work for some seconds is taken to be as fast as the other.
  const bool shows_speed = target->work_per_s > work_per_s / 1000;
  const double added = shows_speed ? target->busy * work_per_s / target->work_per_s
                                   : source->busy * std::min(work_per_s / source->work_per_s, 1.0);
  const double here = *load(from);
  if (is_own(from) && here < kOwnNodeFull) return false;
  // It also comes back whenever that is no worse. Otherwise its host would shed streams in its node's place.
  if (is_own(to) && *load(to) + added < std::max(kOwnNodeHasRoom, here)) return chance() < kReturnChance;
  const double gap = here - *load(to);
  return gap - added > kLeastGap + kLeastRelativeGap * here && chance() * here < kGain * gap;
}

bool ClusterView::take_hedge(NodeId from, Time now) {
  constexpr size_t kLeastStreams = 8;
  if (hedges_paid_ - now >= kTimePerHedge) return false;
  hedges_paid_ =
      std::max(hedges_paid_, now) +
      std::max(kTimePerHedge / int64_t(std::max(streams_, kLeastStreams)),
               kQueuesPerHedge * detector_.queueing(from) / int64_t(std::max<size_t>(streams_, 1)));
  return true;
}

std::optional<uint16_t> ClusterView::take_trial(NodeId replica, Time now) {
  std::optional<Trial>& trial = nodes_.at(replica).trial;
  if (trial) return std::nullopt;
  trial = {++trials_, now};
  return trials_;
}

void ClusterView::on_trial_answered(NodeId replica, uint16_t number, Time now) {
  const std::optional<Trial>& trial = state(replica).trial;
  if (trial && trial->number == number)
    nodes_.at(replica).trial->wins_at = now + (now - trial->sent) + kRelayMustGain;
}

std::optional<NodeId> ClusterView::relay_for(NodeId replica, StreamId stream,
                                             const roundlog::Placement& placement) const {
  if (!any_slow_ || !state(replica).slow) return std::nullopt;
  const auto is_quick = [&](NodeId node) { return prompt(node) && !state(node).slow; };
  if (placement.has_quorum(is_quick)) return std::nullopt;
  std::vector<NodeId> quick = placement.members();
  std::erase_if(quick, std::not_fn(is_quick));
  // Its own node would send by the same wire.
  if (own_ && quick.size() > 1) std::erase(quick, *own_);
  if (quick.empty()) return std::nullopt;
  constexpr uint64_t kScramble = 0x9E3779B97F4A7C15;  // Most ids are multiples of a power of two.
  return quick[(stream * kScramble >> 32) % quick.size()];
}

}  // namespace seamgrid
