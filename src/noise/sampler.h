#pragma once

#include <vector>

#include "noise/choose.h"
#include "noise/simulated_device.h"
#include "rounds/batch.h"

namespace seamgrid {

/// Raised whenever a key comes to give other noise. Results record it, and cached devices are named by it.
constexpr uint32_t kGeneratorVersion = 2;

/// What a device did in some consecutive rounds.
struct Sample {
  RoundLists defects;
  /// The observables that each round's errors flipped, as `observable_words` words a round. Their sum over a
  /// shot is what a decoder should predict.
  std::vector<uint64_t> observables;
};

inline size_t observable_words(const Model& model) { return (model.observable_count() + 63) / 64; }

/// Draws noise. A round's errors depend only on the key and the round's position, so any thread can make any
/// rounds of a stream, in any order and again. The object holds only scratch space: one for each thread.
class NoiseSampler {
 public:
  explicit NoiseSampler(InstructionSet set = default_instruction_set()) : set_(set) {}

  /// Replaces `sample` with the extent's rounds.
  void generate(const SimulatedDevice& device, const NoiseKey& key, const Extent& extent, Sample& sample);

 private:
  /// Draws the counts of the rounds from `offset` on that start within the reach of a place.
  void plan_rounds(const SimulatedDevice& device, const NoiseKey& key, const Extent& extent, Round offset);
  /// Flips the planned rounds' detectors in the bitmap, and their observables in `observables`.
  void flip_errors(const SimulatedDevice& device, uint64_t* observables);
  void flip_listed(const SimulatedDevice& device, const PlannedRound& round, uint32_t error,
                   uint64_t* observables);
  /// Appends the planned rounds, but for the first `skipped`.
  void list_defects(size_t skipped, RoundLists& defects);
  /// Drops the planned rounds from the bitmap, and moves what their errors flipped in later ones to its
  /// front.
  void slide_bitmap(uint32_t target_span);

  InstructionSet set_;
  std::vector<PlannedRound> plan_scratch_;
  std::span<const PlannedRound> rounds_;
  /// A bit for each detector of the planned rounds and of those that they reach: 1 if it is flipped.
  std::vector<uint64_t> bitmap_;
  uint32_t next_bit_ = 0;  ///< Of the first round that is not yet planned.
  ChoiceScratch choices_;
  std::vector<uint16_t> flipped_bits_;
  std::vector<SpecialEvent> specials_;
  std::vector<uint32_t> found_;
};

}  // namespace seamgrid
