#pragma once

#include "decode/kernel.h"
#include "decode/named_offers.h"
#include "rounds/steering.h"

namespace seamgrid {

/// The offers of a window under kRevisedVersion, where they follow its shifts (docs/internals/devices.md).
/// The kernel's stencils hold the model's own, so these are found in plain code.
class ShiftedOffers {
 public:
  /// Just before a half-pass of a batch that has only this window. The result lasts until the next call.
  const NamedOffers& find(const KernelModel& model, const Slab& window, Shifts shifts, const HalfPass& pass,
                          Kernel& kernel);

 private:
  /// Sets `kinds_`, `first_edges_` and `shift_if_guiding_`.
  void mark_guides(const Model& model, const Slab& window, Shifts shifts, PartSet guides);
  /// For the edges of a round of the window, or of round -1. `items` are that round's.
  void add_round(const kernel::Tables& tables, const kernel::BatchRound& place, const RoundKind& kind,
                 int64_t round, std::span<const uint32_t> items, Part part);

  static constexpr int8_t kNoGuide = INT8_MIN;

  RoundLists result_;
  std::vector<const RoundKind*> kinds_;
  std::vector<size_t> first_edges_;  ///< By round, in `shift_if_guiding_`.
  /// By edge of the window: its unguided shift if it is in a guide's result, and otherwise kNoGuide.
  std::vector<int8_t> shift_if_guiding_;
  NamedOffers offers_;
};

}  // namespace seamgrid
