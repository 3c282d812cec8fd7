#include "model/graph/round_noise.h"

#include <algorithm>
#include <map>

#include "base/hash.h"
#include "model/graph/buckets.h"
#include "model/probability.h"
#include "model/stored_form.h"

namespace seamgrid {
namespace {

/// A mechanism, with its detectors in a shared array.
struct Effect {
  uint32_t first_target;
  uint32_t target_count;
  uint32_t observables;
  double probability;
};

void add_mechanism(RoundNoise& noise, double probability, uint32_t observables,
                   std::span<const uint32_t> targets) {
  noise.probabilities.push_back(probability);
  noise.observables.push_back(observables);
  noise.targets.insert(noise.targets.end(), targets.begin(), targets.end());
  noise.first_target.push_back(noise.targets.size());
}

class NoiseBuilder {
 public:
  explicit NoiseBuilder(const FlatDem& dem)
      : mechanisms_(dem.mechanisms), by_lowest_(dem.detectors, [&](const auto& add) {
          for (uint32_t index = 0; index < mechanisms_.all.size(); index++) {
            add(std::ranges::min(mechanisms_.pieces_of(mechanisms_.all[index]), {}, &Piece::low).low, index);
          }
        }) {}

  /// Adds the mechanisms whose lowest piece starts at `detector`, in a round that starts at `start`.
  void add_mechanisms(uint32_t detector, uint32_t start, RoundNoise& noise) {
    effects_.clear();
    targets_.clear();
    for (const uint32_t index : by_lowest_[detector]) add_effect(mechanisms_.all[index], start);
    std::ranges::sort(effects_, [&](const Effect& a, const Effect& b) {
      const auto order = compare(a, b);
      return std::is_neq(order) ? std::is_lt(order) : a.probability < b.probability;
    });
    for (size_t at = 0; at < effects_.size();) {
      const Effect& first = effects_[at];
      double chance = 0;
      for (; at < effects_.size() && std::is_eq(compare(first, effects_[at])); at++)
        chance = either(chance, effects_[at].probability);
      if (chance != 0) add_mechanism(noise, chance, first.observables, targets_of(first));
    }
  }

 private:
  void add_effect(const Mechanism& error, uint32_t start) {
    flipped_.clear();
    for (const Piece& piece : mechanisms_.pieces_of(error)) {
      flipped_.push_back(piece.low - start);
      if (piece.high != kNoDetector) flipped_.push_back(piece.high - start);
    }
    cancel_pairs(flipped_);
    effects_.push_back({static_cast<uint32_t>(targets_.size()), static_cast<uint32_t>(flipped_.size()),
                        error.observables, error.probability});
    targets_.insert(targets_.end(), flipped_.begin(), flipped_.end());
  }

  std::span<const uint32_t> targets_of(const Effect& effect) const {
    return std::span(targets_).subspan(effect.first_target, effect.target_count);
  }

  std::strong_ordering compare(const Effect& a, const Effect& b) const {
    const auto left = targets_of(a);
    const auto right = targets_of(b);
    const auto order =
        std::lexicographical_compare_three_way(left.begin(), left.end(), right.begin(), right.end());
    return std::is_neq(order) ? order : a.observables <=> b.observables;
  }

  const Mechanisms& mechanisms_;
  Buckets<uint32_t> by_lowest_;
  std::vector<Effect> effects_;
  std::vector<uint32_t> targets_;
  std::vector<uint32_t> flipped_;
};

uint64_t fingerprint(const RoundNoise& noise) {
  std::vector<double> coarse(noise.probabilities.size());
  std::ranges::transform(noise.probabilities, coarse.begin(), [](double p) { return coarsen(p, 20); });
  uint64_t sum = checksum(raw_bytes(coarse));
  for (const auto* array : {&noise.observables, &noise.first_target, &noise.targets})
    sum = checksum(raw_bytes(*array), sum);
  return sum;
}

}  // namespace

NoiseKinds find_noise_kinds(const FlatDem& dem, const Layers& layers) {
  NoiseBuilder builder(dem);
  NoiseKinds kinds;
  std::map<uint64_t, uint32_t> by_fingerprint;
  for (uint32_t round = 0; round < layers.rounds(); round++) {
    RoundNoise noise{.first_target = {0}};
    if (round == 0) {
      for (const auto& [observables, chance] : dem.undetectable)
        add_mechanism(noise, chance, observables, {});
    }
    for (uint32_t detector = layers.starts[round]; detector < layers.starts[round + 1]; detector++) {
      builder.add_mechanisms(detector, layers.starts[round], noise);
    }
    const auto [entry, is_new] = by_fingerprint.try_emplace(fingerprint(noise), kinds.distinct.size());
    if (is_new) kinds.distinct.push_back(std::move(noise));
    kinds.of_round.push_back(entry->second);
  }
  return kinds;
}

}  // namespace seamgrid
