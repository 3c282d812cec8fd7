#pragma once

#include <random>
#include <vector>

#include "model/compile.h"
#include "rounds/round_lists.h"

namespace seamgrid {

struct SampledShot {
  RoundLists defects;
  std::vector<uint64_t> observables;  ///< As in `Model::observables`.
};

/// Draws each mechanism of a shot in turn: plain and slow. The model must allow `shot_length`.
SampledShot sample_shot(const NoisyModel& noisy, Round shot_length, std::mt19937_64& random);

}  // namespace seamgrid
