#pragma once

// The rounds of a model of kSteeredVersion say more than their defects, by items past those of any detector.
// So what they say is coded, saved and cut into windows as defects are. With W the most detectors in any of
// the model's rounds, and S its slots, a round has:
//
//   its defects, below W;
//   W + its slot, if the model has Steering::kWeightsAndSlot.

#include "model/model.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// Some consecutive rounds, taken apart.
struct SteeredRounds {
  RoundLists defects;
  std::vector<uint32_t> slots;  ///< By round, if they name any. For `Model::along`.
};

class SteeringCode {
 public:
  /// The model must outlive it.
  explicit SteeringCode(const Model& model);

  uint32_t slot_item(uint32_t slot) const { return first_slot_item_ + slot; }

  /// Replaces `out` with rounds of a shot, from round `first`. They may come from anyone: this returns false
  /// if they are malformed, or their slots don't fit together.
  bool read(RoundsView rounds, Round first, Round shot_length, SteeredRounds& out) const;

  /// A slot stands for its kind of round among these neighbours, which fix all of the decoder's tables for
  /// it. A model's own shots lie between as many rounds without detectors.
  static uint32_t neighbours_before(uint32_t backer_reach) { return backer_reach + 2; }
  static uint32_t neighbours_after(uint32_t backer_reach) { return backer_reach + 1; }
  /// Whether both have room for their neighbours, and agree on them. Then any run of slots that follow each
  /// other looks everywhere like some part of the model, and so is as sound as that.
  bool may_follow(uint32_t slot, uint32_t next) const;

 private:
  bool has_neighbours(uint32_t slot) const;
  bool are_empty(uint32_t first_slot, uint32_t count) const;

  const Model& model_;
  const uint32_t first_slot_item_;
  const uint32_t before_;
  const uint32_t after_;
};

}  // namespace seamgrid
