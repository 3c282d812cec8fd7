#pragma once

#include <vector>

#include "base/lanes/instruction_set.h"
#include "noise/device.h"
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
class Generator {
 public:
  explicit Generator(InstructionSet set = default_instruction_set());

  /// Replaces `sample` with the extent's rounds.
  void generate(const Device& device, const NoiseKey& key, const Extent& extent, Sample& sample);

 private:
  struct DrawnRound {
    const NoiseTable* table;
    uint32_t detectors;
    uint32_t events;
    RoundRandom random;
  };

  /// Chooses the events of a few rounds from `offset` on, and starts to fetch their mechanisms.
  void draw(const Device& device, const NoiseKey& key, const Extent& extent, Round offset);
  void apply(const Device& device, DrawnRound& round, const uint8_t* const* events, uint64_t* observables);
  void apply_listed(const Device& device, const RoundNoise& list, uint32_t mechanism, uint64_t* observables);
  /// Moves the round's flipped detectors to `defects`, and goes on to the next round.
  void take_defects(uint32_t detectors, uint32_t target_span, RoundLists& defects);

  uint32_t* (*list_flagged_)(const uint8_t*, uint32_t, uint32_t*);
  std::vector<DrawnRound> rounds_;
  std::vector<const uint8_t*> events_;  ///< The `NoiseTable::Flips` of all of `rounds_`.
  /// After the margin, a byte for each detector from the current round's first: 1 if it is flipped.
  std::vector<uint8_t> flags_;
  std::vector<uint32_t> found_;
};

}  // namespace seamgrid
