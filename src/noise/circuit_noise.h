#pragma once

#include <string>
#include <vector>

#include "model/compile.h"

namespace seamgrid {

/// The errors whose earliest detector is in one round. Sets of observables are those of `CircuitNoise`.
struct RoundErrors {
  RoundNoise independent{.first_target = {0}};
  /// The cases of exclusive groups. At most one case of a group happens, each with its own probability.
  RoundNoise cases{.first_target = {0}};
  /// Group g has cases first_case[g] up to first_case[g + 1], which are two or more.
  std::vector<uint32_t> first_case{0};
  SG_FIELDS(independent, cases, first_case)
};

/// All of a circuit's errors, cut into the rounds of its model. It suits the shot lengths that both its
/// folding and the model's allow.
struct CircuitNoise {
  Folding folding;
  std::vector<RoundErrors> slots;         ///< By `Folding::slot`.
  std::vector<uint64_t> observable_sets;  ///< As `Model::observables` has them, with numbers of their own.
};

/// The noise of a detector error model, in which all errors are independent.
CircuitNoise independent_noise(const NoisyModel& compiled);

/// A hash of a round's errors. It ignores a probability's last digits, which depend on the order of sums.
std::string errors_id(RoundErrors errors);
/// The same for all errors, those that flip only observables included.
std::string noise_id(const CircuitNoise& noise);

inline std::span<const uint32_t> targets_of(const RoundNoise& list, uint32_t error) {
  return {list.targets.data() + list.first_target[error], list.targets.data() + list.first_target[error + 1]};
}

/// Appends an error to `list`, and returns its index there.
uint32_t add_error(RoundNoise& list, double probability, uint32_t observables,
                   std::span<const uint32_t> targets);

}  // namespace seamgrid
