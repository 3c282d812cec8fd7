#pragma once

#include "decode/kernel/steps.h"
#include "decode/named_offers.h"
#include "rounds/steering.h"

namespace seamgrid {

/// Makes the kernel apply shifts, by replacing its step that weighs rows for one batch. So other batches pay
/// nothing.
class Shifter : private kernel::Steps {
 public:
  virtual ~Shifter() = default;

  /// For the rest of the batch, these replace the offers that the kernel finds.
  void take_offers(const NamedOffers& offers) { offers_ = &offers; }

 protected:
  /// By lane: its edge's shift, less kLeastShift.
  using RowShifts = kernel::Weights;

  /// After the batch's last window.
  void attach(kernel::State& state);
  /// For the rows at these positions, in the state's half-pass.
  virtual void look_up(const kernel::State& state, std::span<const uint32_t> positions,
                       RowShifts* shifts) = 0;

 private:
  static void weigh_shifted(kernel::State& state, kernel::RowList& rows, size_t begin,
                            const uint32_t* stencils);

  decltype(weigh) weigh_plainly_ = nullptr;
  const kernel::Weighting* weighting_ = nullptr;  ///< That of `shifted_`.
  kernel::Buffer<kernel::Weights> shifted_;
  size_t shifted_count_ = 0;
  const NamedOffers* offers_ = nullptr;
};

/// For shifts that come as items.
class ItemShifter final : public Shifter {
 public:
  /// After the batch's last window. `shifts` has its rounds without offer items, and must last until it has
  /// run these `passes`.
  void start(kernel::State& state, std::span<const HalfPass> passes, Shifts shifts);

 private:
  void look_up(const kernel::State& state, std::span<const uint32_t> positions, RowShifts* shifts) override;
  /// Sets `by_name_`.
  void spread(const kernel::State& state);

  Shifts shifts_;
  PartSet guided_ = 0;               ///< The parts for which `by_name_` has the guided shifts.
  kernel::Buffer<uint8_t> by_name_;  ///< `RowShifts`, by `kernel::name_in_both_parts`.
};

}  // namespace seamgrid
