#pragma once

#include <span>
#include <vector>

#include "model/model.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// Checks corrections against their defects. One for each thread.
class SyndromeCheck {
 public:
  /// Whether `corrections` flip exactly `defects`, round by round. Both hold the same rounds of one shot,
  /// from round `first`; `carried_in` are edges of the round before. The indices may be anything.
  bool cancels(const Model& model, Round shot_length, Round first, std::span<const EdgeIndex> carried_in,
               RoundsView defects, RoundsView corrections);

 private:
  std::vector<uint8_t> flips_;
};

/// XORs one of `Model::observables` into `observables`.
void flip_observable_set(const Model& model, uint32_t set, std::span<uint64_t> observables);

/// XORs into `observables` those that the corrections flip. They are rounds of one shot, from round `first`.
/// Round 0 also brings the model's constant observables.
void flip_observables(const Model& model, Round shot_length, Round first, RoundsView corrections,
                      std::span<uint64_t> observables);

}  // namespace seamgrid
