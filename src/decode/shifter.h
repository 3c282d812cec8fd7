#pragma once

#include "decode/kernel/steps.h"
#include "rounds/steering.h"

namespace seamgrid {

/// Makes the kernel apply some rounds' shifts, by replacing its step that weighs rows for one batch. So other
/// batches pay nothing.
class Shifter : private kernel::Steps {
 public:
  /// After the batch's last window. `shifts` has its rounds, and must last until it has run these `passes`.
  void start(kernel::State& state, std::span<const HalfPass> passes, Shifts shifts);

 private:
  static void weigh_shifted(kernel::State& state, kernel::RowList& rows, size_t begin,
                            const uint32_t* stencils);
  /// Sets `by_name_`.
  void spread(const kernel::State& state);

  decltype(weigh) weigh_plainly_ = nullptr;
  Shifts shifts_;
  PartSet guided_ = 0;  ///< The parts for which `by_name_` has the guided shifts.
  /// By `kernel::name_in_both_parts`: the edge's shift, less kLeastShift.
  kernel::Buffer<uint8_t> by_name_;
  const kernel::Weighting* weighting_ = nullptr;  ///< That of `shifted_`.
  kernel::Buffer<kernel::Weights> shifted_;
  size_t shifted_count_ = 0;
};

}  // namespace seamgrid
