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

double Crew::lateness_of(Duration delay, Duration prompt) {
  return std::log2(to_seconds(std::clamp(delay, prompt, Policy::kLongestDelay)) / to_seconds(prompt));
}

Duration Crew::link_delay(Time now) const {
  std::vector<Duration> delays;
  for (const auto& [node, peer] : peers_) {
    if (peer.vitals) delays.push_back(std::max(peer.delay, now - peer.heard_at - 2 * Policy::kBeat));
  }
  std::ranges::sort(delays);
  return delays.empty() ? Duration() : delays[(delays.size() - 1) / 2];
}

void Crew::measure(const Sample& sample, Time now) {
  const double weight = 1 - std::exp(-to_seconds(sample.gap) / to_seconds(Policy::kLatenessMemory));
  const auto add = [&](double& mean, double value) { mean += weight * ((sample.counts ? value : 0) - mean); };
  // What fell due in a stall has waited half of it.
  add(lateness_.machine,
      lateness_of(std::max((sample.gap - Policy::kTick) / 2, link_delay(now)), Policy::kPrompt));
  add(lateness_.streams, sample.streams);
  add(lateness_.disk, sample.disk_is_stalled ? lateness_of(Policy::kDiskStall, Policy::kPrompt) : 0);
  if (const std::optional<Lateness> usual = usual_lateness(now)) {
    has_slow_disk_ = lateness_.disk > (has_slow_disk_ ? Policy::kLate : Policy::kSlowDisk).at(usual->disk);
    judge(*usual, now);
  } else {
    sound_since_ = now;
    if (health_ == Health::kFit) health_ = Health::kProving;
  }
  SG_CHECK(health_ != Health::kFit || now >= sound_since_ + Policy::kProving);
}

std::optional<Lateness> Crew::usual_lateness(Time now) const {
  std::vector<Lateness> all{lateness_};
  for (const auto& [node, peer] : peers_) {
    if (const Vitals* const vitals = present(node, now)) all.push_back(vitals->lateness);
  }
  if (2 * all.size() <= peers_.size() + 1) return std::nullopt;
  const auto median = [&](double Lateness::*part) {
    std::ranges::nth_element(all, all.begin() + std::ssize(all) / 2, {}, part);
    return all[all.size() / 2].*part;
  };
  // Where most have no streams, this tells what theirs would be at the least.
  const double least = std::max(median(&Lateness::machine), median(&Lateness::disk));
  return Lateness{median(&Lateness::machine), std::max(median(&Lateness::streams), least),
                  median(&Lateness::disk)};
}

void Crew::judge(const Lateness& usual, Time now) {
  const auto passes = [&](const Lateness& lateness, const Policy::Bound& bound) {
    return lateness.machine > bound.at(usual.machine) || lateness.streams > bound.at(usual.streams);
  };
  std::map<Health, size_t> counts;
  std::map<Health, size_t> lower_ids;
  for (const auto& [node, peer] : peers_) {
    const Vitals* const vitals = present(node, now);
    if (vitals == nullptr) continue;
    if (vitals->health == Health::kLate && !passes(vitals->lateness, Policy::kLate)) continue;
    ++counts[vitals->health];
    lower_ids[vitals->health] += node < self_ ? 1 : 0;
  }
  const size_t places = std::max<size_t>((peers_.size() + 1) / Policy::kMachinesPerShunned, 1);
  if (passes(lateness_, Policy::kLate)) {
    if (health_ < Health::kLate) {
      probation_ = next_probation(probation_, now - sound_since_);
      health_ = Health::kLate;
      late_since_ = now;
    }
    // By then it has heard of any other that wants the same place. Without a fit majority, every commit waits
    // for a late machine anyway.
    const bool has_place = now >= late_since_ + 2 * Policy::kBeat &&
                           2 * counts[Health::kFit] > peers_.size() + 1 &&
                           counts[Health::kShunned] + lower_ids[Health::kLate] < places;
    if (has_place) health_ = Health::kShunned;
    sound_since_ = now;
  }
  if (health_ == Health::kShunned && lower_ids[Health::kShunned] >= places) health_ = Health::kLate;
  // Only the shunned must prove much, so that no more than those are kept idle.
  const bool is_awaited = counts[Health::kLate] != 0;
  const bool is_shunned = health_ == Health::kShunned;
  const Duration to_serve = is_shunned ? probation_ / (is_awaited ? Policy::kShortenedBy : 1) : Duration();
  if (now >= sound_since_ + std::max(to_serve, Policy::kProving) &&
      (!is_shunned || is_awaited || !passes(lateness_, Policy::kCalm)))
    health_ = Health::kFit;
}

std::string Crew::describe(Time now) const {
  constexpr std::array kNames{"fit", "yet to prove fit", "late", "late, and shunned"};
  const Lateness usual = usual_lateness(now).value_or(Lateness{});
  return fmt::format(
      "{}. Its own lateness is {:.2f} and its streams' {:.2f}, where {:.2f} and {:.2f} are usual",
      kNames.at(size_t(health_)), lateness_.machine, lateness_.streams, usual.machine, usual.streams);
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
         now >= peers_.at(peer).back_at + peers_.at(peer).probation / Policy::kShortenedBy;
}

bool Crew::has_majority_of(const std::vector<NodeId>& nodes, Time now) const {
  const auto is_here = [&](NodeId node) { return node == self_ || present(node, now) != nullptr; };
  return 2 * std::ranges::count_if(nodes, is_here) > std::ssize(nodes);
}

}  // namespace seamgrid
