#include "noise/noise_table.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace seamgrid {
namespace {

/// Towards 1/2 a mechanism would need ever more events.
constexpr double kFrequent = 0.25;
/// Probabilities that differ only in these last bits, by rounding, are of one class. 36 bits still count.
constexpr int kRoundingBits = 16;

uint32_t copy_mechanism(const RoundNoise& noise, uint32_t mechanism, RoundNoise& list) {
  return add_error(list, noise.probabilities[mechanism], noise.observables[mechanism],
                   targets_of(noise, mechanism));
}

NoiseTable::Flips flips_of(const RoundNoise& noise, uint32_t mechanism, NoiseTable& table) {
  const auto targets = targets_of(noise, mechanism);
  const uint32_t set = noise.observables[mechanism];
  const auto fits = [](uint32_t target) { return target < NoiseTable::kListed - NoiseTable::kMargin; };
  NoiseTable::Flips flips{0, 1, 2, 3};
  if (set < NoiseTable::kFlaggedSets && targets.size() + (set != 0) <= flips.size() &&
      std::ranges::all_of(targets, fits)) {
    for (size_t i = 0; i < targets.size(); ++i) flips[i] = NoiseTable::kMargin + targets[i];
    if (set != 0) flips.back() = NoiseTable::kSetFlags + set;
    table.last_flagged_set = std::max(table.last_flagged_set, set);
    return flips;
  }
  const uint32_t index = copy_mechanism(noise, mechanism, table.listed);
  return {NoiseTable::kListed, 0, static_cast<uint16_t>(index), static_cast<uint16_t>(index >> 16)};
}

}  // namespace

NoiseTable::NoiseTable(const RoundErrors& errors)
    : exclusive{.cases = errors.cases, .first_case = errors.first_case} {
  const RoundNoise& noise = errors.independent;
  listed.first_target = {0};
  // Classes are numbered as they are first met, which is the same at every noise level.
  std::map<uint64_t, size_t> class_of;
  std::vector<std::vector<Flips>> members;
  std::vector<double> mean_events;
  for (uint32_t mechanism = 0; mechanism < noise.probabilities.size(); ++mechanism) {
    const double probability = noise.probabilities[mechanism];
    if (probability > kFrequent) {
      frequent.push_back(copy_mechanism(noise, mechanism, listed));
    } else if (probability > 0) {
      const uint64_t key = std::bit_cast<uint64_t>(probability) >> kRoundingBits;
      const size_t index = class_of.try_emplace(key, members.size()).first->second;
      members.resize(class_of.size());
      mean_events.resize(class_of.size());
      members[index].push_back(flips_of(noise, mechanism, *this));
      mean_events[index] -= std::log1p(-2 * probability) / 2;
    }
  }
  std::vector<Flips> all;
  for (const std::vector<Flips>& alike : members) {
    classes.push_back({static_cast<uint32_t>(all.size()), static_cast<uint32_t>(alike.size())});
    all.insert(all.end(), alike.begin(), alike.end());
  }
  flips = blob_of(all);
  event_count = PoissonTable(std::accumulate(mean_events.begin(), mean_events.end(), 0.0));
  if (!classes.empty()) event_class = AliasTable(mean_events);
  if (!noise.targets.empty()) target_span = std::ranges::max(noise.targets) + 1;
  for (const uint32_t target : errors.cases.targets) target_span = std::max(target_span, target + 1);
}

}  // namespace seamgrid
