#pragma once

#include <vector>

#include "model/graph/layers.h"
#include "model/noise.h"

namespace seamgrid {

struct NoiseKinds {
  std::vector<RoundNoise> distinct;
  std::vector<uint32_t> of_round;
};

/// Each round's mechanisms, with those of the same effect merged. Rounds whose probabilities agree to about
/// one part in a million share an entry.
NoiseKinds find_noise_kinds(const FlatDem& dem, const Layers& layers);

}  // namespace seamgrid
