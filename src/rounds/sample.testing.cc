#include "rounds/sample.testing.h"

#include "base/error.h"

namespace seamgrid {

SampledShot sample_shot(const NoisyModel& noisy, Round shot_length, std::mt19937_64& random) {
  const Model& model = noisy.model;
  SG_CHECK(shot_length != kEndless && model.allows_length(shot_length));
  SampledShot shot{.observables = std::vector<uint64_t>(model.observables(0).size())};
  std::vector<uint8_t> fired(model.first_detector(shot_length, shot_length));
  for (Round round = 0; round < shot_length; round++) {
    const uint64_t first = model.first_detector(round, shot_length);
    const RoundNoise& noise = noisy.noise.slots[model.folding().slot(round, shot_length)];
    for (size_t error = 0; error < noise.probabilities.size(); error++) {
      if ((random() >> 11) * 0x1p-53 >= noise.probabilities[error]) continue;
      for (uint32_t at = noise.first_target[error]; at < noise.first_target[error + 1]; at++) {
        fired.at(first + noise.targets[at]) ^= 1;
      }
      const auto flipped = model.observables(noise.observables[error]);
      for (size_t word = 0; word < flipped.size(); word++) shot.observables[word] ^= flipped[word];
    }
    for (DetectorIndex detector = 0; detector < model.kind(round, shot_length).detectors; detector++) {
      if (fired[first + detector] != 0) shot.defects.items.push_back(detector);
    }
    shot.defects.end_round();
  }
  return shot;
}

}  // namespace seamgrid
