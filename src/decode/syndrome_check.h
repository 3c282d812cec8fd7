#pragma once

#include <span>
#include <vector>

#include "decode/kernel_model.h"
#include "decode/syndrome_hash/hash.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// The ends of the model's edges in four bytes each, or nothing if a round has too many detectors for that.
/// They come from the model alone, and share nothing with the kernel's tables.
Bytes build_check_tables(const Model& model);

/// The part of the model's check tables that most rounds read.
ByteView usual_check_table(const KernelModel& model);

/// Checks corrections against their defects. One for each thread.
class SyndromeCheck {
 public:
  /// Whether `corrections` flip exactly `defects`, round by round. Both hold the same rounds of one shot,
  /// from round `first`; `carried_in` are edges of the round before. The indices may be anything.
  bool cancels(const Model& model, Round shot_length, Round first, std::span<const EdgeIndex> carried_in,
               RoundsView defects, RoundsView corrections);
  /// The same for sorted corrections, several times as fast, by a hash of 32 bits. It misses no difference in
  /// one or two detectors less than 2^17 rounds apart. From round 0, the rounds may be those of several whole
  /// shots.
  bool cancels(const KernelModel& model, Round shot_length, Round first,
               std::span<const EdgeIndex> carried_in, RoundsView defects, RoundsView corrections);

 private:
  std::vector<uint8_t> flips_;
  std::vector<uint32_t> first_ends_;  ///< By round.
  std::vector<uint32_t> sizes_;
  syndrome_hash::Scratch scratch_;
};

/// XORs one of `Model::observables` into `observables`.
void flip_observable_set(const Model& model, uint32_t set, std::span<uint64_t> observables);

/// XORs into `observables` those that the corrections flip. They are rounds of one shot, from round `first`.
/// Round 0 also brings the model's constant observables.
void flip_observables(const Model& model, Round shot_length, Round first, RoundsView corrections,
                      std::span<uint64_t> observables);

}  // namespace seamgrid
