#include "job/placement/lateness_gauge.h"

#include <algorithm>

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;

double ranked(std::vector<Lateness>& all, double Lateness::*part, size_t rank) {
  const auto place = all.begin() + static_cast<ptrdiff_t>(rank);
  std::ranges::nth_element(all, place, {}, part);
  return (*place).*part;
}

double median(std::vector<Lateness>& all, double Lateness::*part) {
  return ranked(all, part, all.size() / 2);
}

}  // namespace

double LatenessGauge::lateness_of(Duration delay, Duration prompt) {
  return std::log2(to_seconds(std::clamp(delay, prompt, Policy::kLongestDelay)) / to_seconds(prompt));
}

void LatenessGauge::measure(const Sample& sample, Health health, Time now) {
  // What fell due in a stall has waited half of it.
  const Duration stall = std::max((sample.gap - Policy::kTick) / 2, peers_.link_delay(now));
  last_ = {lateness_of(std::min(stall, Policy::kLongestStall), Policy::kPrompt), sample.streams,
           lateness_of(std::min(sample.write_time, Policy::kDiskStall), Policy::kPrompt)};
  if (!sample.counts) last_ = {};
  for (const auto part : {&Lateness::machine, &Lateness::streams, &Lateness::disk})
    own_.*part = std::lerp(last_.*part, own_.*part, Policy::fading(sample.gap, Policy::kLatenessMemory));
  if (sample.counts && sample.gap > Duration()) {
    measured_for_ = std::min(measured_for_, Policy::kJitterMemory) + sample.gap;
    const Duration delay = std::clamp(sample.gap - Policy::kTick, Duration(), Policy::kTick);
    jitter_ms_ =
        std::lerp(jitter_ms_, 1e3 * to_seconds(delay), to_seconds(sample.gap) / to_seconds(measured_for_));
    recent_jitter_ms_ = std::lerp(1e3 * to_seconds(delay), recent_jitter_ms_,
                                  Policy::fading(sample.gap, Policy::kLatenessMemory));
  }
  compare(health, now);
}

void LatenessGauge::compare(Health health, Time now) {
  std::vector<Lateness> all{own_};
  bool any_is_shunned = health == Health::kShunned;
  std::vector<Lateness> working(any_is_shunned ? 0 : 1, own_);
  least_jitter_ms_ = health == Health::kFit ? jitter_ms_ : HUGE_VAL;
  for (const auto& [node, vitals] : peers_.present_mates(now)) {
    all.push_back(vitals->lateness);
    any_is_shunned |= vitals->health == Health::kShunned;
    if (vitals->work == 0) continue;
    if (vitals->health != Health::kShunned) working.push_back(vitals->lateness);
    if (vitals->health == Health::kFit) least_jitter_ms_ = std::min(least_jitter_ms_, vitals->jitter_ms);
  }
  if (2 * all.size() <= peers_.cell_size()) return usual_.reset();
  const double machine = median(all, &Lateness::machine);
  const double disk = median(all, &Lateness::disk);
  // Where few have streams, the other two tell what theirs would be at the least.
  const double streams =
      median(working.size() >= (any_is_shunned ? 2 : 3) ? working : all, &Lateness::streams);
  usual_ = Lateness{machine, std::max({streams, machine, disk}), disk};
  const double steady = ranked(all, &Lateness::machine, std::min(Policy::kFewest, all.size()) - 1);
  stalls_ = own_.machine > Policy::kStalling.at(steady);
  has_slow_disk_ = own_.disk > (has_slow_disk_ ? Policy::kLate : Policy::kSlowDisk).at(disk);
}

bool LatenessGauge::passes(const Lateness& lateness, const Bound& bound) const {
  // A machine's stalls count only if they are worse than what streams suffer elsewhere.
  return lateness.machine > std::max(bound.at(usual_.value().machine), usual_.value().streams) ||
         lateness.streams > bound.at(usual_.value().streams);
}

}  // namespace seamgrid
