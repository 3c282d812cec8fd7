#include "job/crew.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.h"
#include "job/takeover_policy.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;
using std::chrono::microseconds;

int64_t to_us(Duration time) { return time / microseconds(1); }

template <class T>
T nth_least(std::vector<T> values, size_t n) {
  std::ranges::nth_element(values, values.begin() + n);
  return values[n];
}

/// `sound_for` includes the `last` probation.
Duration next_probation(Duration last, Duration sound_for) {
  return Policy::kProbation.after(sound_for < last + Policy::kRelapseWithin ? last : Duration());
}

}  // namespace

void Crew::set_peers(const std::set<NodeId>& peers) {
  SG_CHECK(!peers.contains(self_));
  std::erase_if(peers_, [&](const auto& peer) { return !peers.contains(peer.first); });
  for (const NodeId peer : peers) peers_[peer];
}

std::vector<NodeId> Crew::peers() const {
  std::vector<NodeId> nodes;
  nodes.reserve(peers_.size());
  for (const auto& [node, peer] : peers_) nodes.push_back(node);
  return nodes;
}

void Crew::on_vitals(NodeId from, const Vitals& vitals, Time now) {
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (!peer.vitals) peer.back_at = now;
  peer.vitals = vitals;
  peer.heard_at = now;
  peer.delay = vitals.echo_us ? (now - Time(microseconds(*vitals.echo_us))) / 2 : Duration();
}

void Crew::on_down(NodeId node, Time now) {
  const auto found = peers_.find(node);
  if (found == peers_.end() || !found->second.vitals) return;
  Peer& peer = found->second;
  peer = {.probation = next_probation(peer.probation, now - peer.back_at)};
}

double Crew::lateness_of(Duration delay) {
  return std::log2(to_seconds(std::clamp(delay, Policy::kPrompt, Policy::kLongestDelay)) /
                   to_seconds(Policy::kPrompt));
}

Duration Crew::link_delay(Time now) const {
  std::vector<Duration> delays;
  for (const auto& [node, peer] : peers_) {
    if (peer.vitals) delays.push_back(std::max(peer.delay, now - peer.heard_at - 2 * Policy::kBeat));
  }
  return delays.empty() ? Duration() : nth_least(delays, (delays.size() - 1) / 2);
}

void Crew::measure(Duration gap, double of_streams, Time now) {
  // What fell due in a stall has waited half of it.
  const Duration delay = std::max((gap - Policy::kTick) / 2, link_delay(now));
  const double weight = 1 - std::exp(-to_seconds(gap) / to_seconds(Policy::kLatenessMemory));
  lateness_ += weight * (std::max(lateness_of(delay), of_streams) - lateness_);
  judge(now);
  SG_CHECK(health_ != Health::kFit || now >= sound_since_ + Policy::kProbation.first);
}

void Crew::judge(Time now) {
  std::map<NodeId, const Vitals*> others;
  std::vector<double> latenesses{lateness_};
  for (const auto& [node, peer] : peers_) {
    if (const Vitals* const vitals = present(node, now))
      latenesses.push_back((others[node] = vitals)->lateness);
  }
  const size_t machines = peers_.size() + 1;
  if (2 * latenesses.size() <= machines) {
    sound_since_ = now;
    if (health_ == Health::kFit) health_ = Health::kProving;
    return;
  }
  const double median = nth_least(latenesses, latenesses.size() / 2);
  std::array<size_t, size_t(Health::kShunned) + 1> counts{};
  std::array<size_t, counts.size()> lower_ids{};
  for (const auto& [node, vitals] : others) {
    const bool has_recovered =
        vitals->health == Health::kLate && vitals->lateness <= Policy::kLate.at(median);
    const auto health = size_t(has_recovered ? Health::kProving : std::min(vitals->health, Health::kShunned));
    ++counts[health];
    lower_ids[health] += node < self_ ? 1 : 0;
  }
  const size_t places = std::max<size_t>(machines / Policy::kMachinesPerShunned, 1);
  if (lateness_ > Policy::kLate.at(median)) {
    if (health_ < Health::kLate) {
      probation_ = next_probation(probation_, now - sound_since_);
      health_ = Health::kLate;
      late_since_ = now;
    }
    // By then it has heard of any other that wants the same place. Its streams must not all fall on a few.
    if (now >= late_since_ + 2 * Policy::kBeat && 2 * counts[size_t(Health::kFit)] > latenesses.size() &&
        counts[size_t(Health::kShunned)] + lower_ids[size_t(Health::kLate)] < places)
      health_ = Health::kShunned;
    sound_since_ = now;
  }
  if (health_ == Health::kShunned && lower_ids[size_t(Health::kShunned)] >= places) health_ = Health::kLate;
  // Only the shunned serve a long probation, so that no more than those are kept idle.
  const Duration to_serve = health_ != Health::kShunned          ? Duration()
                            : counts[size_t(Health::kLate)] != 0 ? probation_ / Policy::kShortenedBy
                                                                 : probation_;
  if (lateness_ <= Policy::kCalm.at(median) &&
      now >= sound_since_ + std::max(to_serve, Policy::kProbation.first))
    health_ = Health::kFit;
}

Vitals Crew::vitals_for(NodeId peer, Time now) const {
  Vitals vitals{.health = health_, .lateness = lateness_, .sent_us = to_us(now.time_since_epoch())};
  if (const Peer& known = peers_.at(peer); known.vitals)
    vitals.echo_us = known.vitals->sent_us + to_us(now - known.heard_at);
  return vitals;
}

const Vitals* Crew::present(NodeId peer, Time now) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || !found->second.vitals) return nullptr;
  return now < found->second.heard_at + Policy::kPatience ? &*found->second.vitals : nullptr;
}

bool Crew::welcomes(NodeId peer, RunTag run, Time now) const {
  const Vitals* const vitals = present(peer, now);
  return vitals != nullptr && vitals->health == Health::kFit && vitals->is_ready(run) &&
         now >= peers_.at(peer).back_at + peers_.at(peer).probation;
}

bool Crew::has_majority_of(const std::vector<NodeId>& nodes, Time now) const {
  const auto is_here = [&](NodeId node) { return node == self_ || present(node, now) != nullptr; };
  return 2 * std::ranges::count_if(nodes, is_here) > std::ssize(nodes);
}

}  // namespace seamgrid
