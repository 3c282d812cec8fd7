#pragma once

// The rounds of a steered model say more than their defects, by items past those of any detector.
// So what they say is coded, saved and cut into windows as defects are. With W the most detectors in any of
// the model's rounds, and S its slots, a round has:
//
//   its defects, below W;
//   W + its slot, if the model has Steering::kWeightsAndSlot;
//   a `shift_item` for each of its edges that is to weigh otherwise (docs/rule.md);
//   if the model `shifts_offers`, an `offer_item` for each backer of its edges that is to offer otherwise.

#include <algorithm>

#include "model/model.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// What a round adds to the start weights of one of its edges.
struct EdgeShift {
  int unguided = 0;  ///< Where only heralds guide, or nothing does.
  int guided = 0;
};
constexpr bool takes_guided_shifts(PartSet guides) { return guided_index(guides) != 0; }

constexpr int kShiftBits = 7;
constexpr int kLeastShift = -64;
constexpr int kGreatestShift = kLeastShift + (1 << kShiftBits) - 1;
constexpr uint32_t kFirstShiftItem = 1 << 24;
/// Only so many of a round's edges have items.
constexpr EdgeIndex kShiftableEdges = -kFirstShiftItem >> 2 * kShiftBits;

constexpr int shift_place(bool is_guided) { return is_guided ? kShiftBits : 0; }
/// Items rise with their edges. Each number is kept within kLeastShift to kGreatestShift.
constexpr uint32_t shift_item(EdgeIndex edge, EdgeShift shift) {
  const auto bits = [](int by) -> uint32_t {
    return std::clamp(by, kLeastShift, kGreatestShift) - kLeastShift;
  };
  return kFirstShiftItem + (edge << 2 * kShiftBits | bits(shift.guided) << kShiftBits | bits(shift.unguided));
}
constexpr EdgeIndex shifted_edge(uint32_t item) { return (item - kFirstShiftItem) >> 2 * kShiftBits; }
constexpr int shift_of(uint32_t item, bool is_guided) {
  return static_cast<int>((item >> shift_place(is_guided)) % (1 << kShiftBits)) + kLeastShift;
}

/// For one of `kind.backers`, with a shift from kLeastShift to kGreatestShift. They follow the edges' items.
inline uint64_t offer_item(const RoundKind& kind, uint64_t backer, int shift) {
  return kFirstShiftItem + (kind.edges.size() << 2 * kShiftBits) + (backer << kShiftBits) +
         (shift - kLeastShift);
}

// Both take one round's items. Of several for one edge or backer, the last counts.

inline int shift_of_edge(std::span<const uint32_t> items, EdgeIndex edge, bool is_guided) {
  const auto own = std::ranges::equal_range(items, edge, {}, shifted_edge);
  return own.empty() ? 0 : shift_of(own.back(), is_guided);
}
inline int shift_of_offer(std::span<const uint32_t> items, const RoundKind& kind, uint32_t backer) {
  const auto end = std::upper_bound(items.begin(), items.end(), offer_item(kind, backer, kGreatestShift));
  return end == items.begin() || end[-1] < offer_item(kind, backer, kLeastShift) ? 0
                                                                                 : shift_of(end[-1], false);
}

/// By round: its shift items and offer items.
using Shifts = std::span<const std::span<const uint32_t>>;

/// Some consecutive rounds, taken apart.
struct SteeredRounds {
  RoundLists defects;
  std::vector<uint32_t> slots;  ///< By round, if they name any. For `Model::along`.
  /// By round. They view the rounds that were read, or are empty if all of a round's are 0.
  std::vector<std::span<const uint32_t>> shifts;
  std::vector<std::span<const uint32_t>> edge_shifts;  ///< The same without the offer items.
};

class SteeringCode {
 public:
  /// The model must outlive it.
  explicit SteeringCode(const Model& model);

  uint32_t slot_item(uint32_t slot) const { return first_slot_item_ + slot; }

  /// Replaces `out` with rounds of a shot, from round `first`, or of several whole shots. They may come from
  /// anyone: this returns false if they are malformed, or their slots don't fit together.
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
