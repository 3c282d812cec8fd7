#pragma once

#include <cstdint>
#include <vector>

#include "base/fields.h"
#include "model/model.h"

namespace seamgrid {

/// The whole error mechanisms, `^` pieces together, whose earliest detector is in one round.
struct RoundNoise {
  std::vector<double> probabilities;  ///< By mechanism.
  /// By mechanism, for `Model::observables`.
  std::vector<uint32_t> observables;
  /// Mechanism m flips targets first_target[m] up to first_target[m + 1].
  std::vector<uint32_t> first_target;
  /// Detectors, counted from this round's first and running on into later rounds.
  std::vector<uint32_t> targets;
  SG_FIELDS(probabilities, observables, first_target, targets)
};

/// What a generator needs beside the graph. Nodes never see it.
struct Noise {
  /// By `Folding::slot` of the model compiled with it. Mechanisms without detectors are in the first.
  std::vector<RoundNoise> slots;
  SG_FIELDS(slots)
};

}  // namespace seamgrid
