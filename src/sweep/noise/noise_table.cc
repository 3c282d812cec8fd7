#include "sweep/noise/noise_table.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <map>
#include <numeric>

namespace seamgrid {
namespace {

/// Towards 1/2 a mechanism would need ever more events.
constexpr double kFrequent = 0.25;

std::span<const uint32_t> targets_of(const RoundNoise& noise, uint32_t mechanism) {
  return {noise.targets.data() + noise.first_target[mechanism],
          noise.targets.data() + noise.first_target[mechanism + 1]};
}

/// Copies a mechanism to `list`, and returns its index there.
uint32_t copy_mechanism(const RoundNoise& noise, uint32_t mechanism, RoundNoise& list) {
  const auto targets = targets_of(noise, mechanism);
  list.probabilities.push_back(noise.probabilities[mechanism]);
  list.observables.push_back(noise.observables[mechanism]);
  list.targets.insert(list.targets.end(), targets.begin(), targets.end());
  list.first_target.push_back(list.targets.size());
  return list.probabilities.size() - 1;
}

NoiseTable::Flips flips_of(const RoundNoise& noise, uint32_t mechanism, RoundNoise& listed) {
  const auto targets = targets_of(noise, mechanism);
  const auto fits = [](uint32_t target) { return target < NoiseTable::kListed - NoiseTable::kMargin; };
  NoiseTable::Flips flips{0, 1, 2, 3};
  if (noise.observables[mechanism] == 0 && targets.size() <= flips.size() &&
      std::ranges::all_of(targets, fits)) {
    for (size_t i = 0; i < targets.size(); ++i) flips[i] = NoiseTable::kMargin + targets[i];
    return flips;
  }
  const uint32_t index = copy_mechanism(noise, mechanism, listed);
  return {NoiseTable::kListed, 0, static_cast<uint16_t>(index), static_cast<uint16_t>(index >> 16)};
}

/// How many rounds after its own a mechanism can flip a detector in.
Round reach_of(const Model& model, const std::vector<NoiseTable>& noise) {
  const Folding& folding = model.folding();
  Round reach = 0;
  // The source's length may be vast. This one has the same rounds on the way into the body and out of it.
  Round length = model.source_length();
  const Round long_enough = 2 * noise.size() + 16;
  if (length > long_enough) length -= (length - long_enough) / folding.period * folding.period;
  for (Round round = 0; round < length; ++round) {
    const uint64_t end = model.first_detector(round, length) + noise[folding.slot(round, length)].target_span;
    while (round + reach + 1 < length && model.first_detector(round + reach + 1, length) < end) ++reach;
  }
  return reach;
}

}  // namespace

NoiseTable::NoiseTable(const RoundNoise& noise) {
  listed.first_target = {0};
  std::map<double, std::vector<Flips>> by_probability;
  for (uint32_t mechanism = 0; mechanism < noise.probabilities.size(); ++mechanism) {
    const double probability = noise.probabilities[mechanism];
    if (probability > kFrequent) {
      frequent.push_back(copy_mechanism(noise, mechanism, listed));
    } else if (probability > 0) {
      by_probability[probability].push_back(flips_of(noise, mechanism, listed));
    }
  }
  std::vector<Flips> all;
  std::vector<double> mean_events;
  for (const auto& [probability, members] : by_probability) {
    classes.push_back({static_cast<uint32_t>(all.size()), static_cast<uint32_t>(members.size())});
    all.insert(all.end(), members.begin(), members.end());
    mean_events.push_back(-std::log1p(-2 * probability) / 2 * members.size());
  }
  const auto* bytes = reinterpret_cast<const uint8_t*>(all.data());
  flips = Blob(Bytes(bytes, bytes + all.size() * sizeof(Flips)));
  event_count = PoissonTable(std::accumulate(mean_events.begin(), mean_events.end(), 0.0));
  if (!classes.empty()) event_class = AliasTable(mean_events);
  if (!noise.targets.empty()) target_span = std::ranges::max(noise.targets) + 1;
}

double expected_defects(const RoundKind& kind) {
  return std::accumulate(kind.defect_chances.begin(), kind.defect_chances.end(), 0.0);
}

Device::Device(const NoisyModel& compiled)
    : Device(compiled.model, {compiled.noise.slots.begin(), compiled.noise.slots.end()}) {}

Device::Device(Model model_, std::vector<NoiseTable> noise_)
    : model(std::move(model_)), noise(std::move(noise_)), reach(reach_of(model, noise)) {
  for (const NoiseTable& table : noise) target_span = std::max(target_span, table.target_span);
  for (const RoundKind& kind : model.kinds()) {
    target_span = std::max(target_span, kind.detectors);
    peak_defects = std::max(peak_defects, expected_defects(kind));
  }
}

}  // namespace seamgrid
