#include "noise/circuit_noise.h"

#include "base/hash.h"
#include "base/pack.h"
#include "model/probability.h"

namespace seamgrid {

CircuitNoise independent_noise(const NoisyModel& compiled) {
  const Model& model = compiled.model;
  CircuitNoise noise{.folding = model.folding()};
  for (const RoundNoise& slot : compiled.noise.slots) noise.slots.push_back({.independent = slot});
  for (uint32_t set = 0; set < model.observable_set_count(); ++set) {
    const std::span<const uint64_t> words = model.observables(set);
    noise.observable_sets.insert(noise.observable_sets.end(), words.begin(), words.end());
  }
  return noise;
}

std::string errors_id(RoundErrors errors) {
  constexpr int kKeptBits = 32;
  for (RoundNoise* list : {&errors.independent, &errors.cases}) {
    for (double& probability : list->probabilities) probability = coarsen(probability, kKeptBits);
  }
  return content_id(pack(errors));
}

std::string noise_id(const CircuitNoise& noise) {
  const auto [head, period, tail] = noise.folding;
  Bytes hashed = pack(std::tie(head, period, tail, noise.observable_sets));
  for (const RoundErrors& slot : noise.slots) pack(errors_id(slot), hashed);
  return content_id(hashed);
}

uint32_t add_error(RoundNoise& list, double probability, uint32_t observables,
                   std::span<const uint32_t> targets) {
  list.probabilities.push_back(probability);
  list.observables.push_back(observables);
  list.targets.insert(list.targets.end(), targets.begin(), targets.end());
  list.first_target.push_back(list.targets.size());
  return list.probabilities.size() - 1;
}

}  // namespace seamgrid
