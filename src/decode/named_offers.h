#pragma once

#include <algorithm>
#include <vector>

#include "decode/kernel/state.h"

namespace seamgrid {

/// Offers that the kernel can't find itself, by the names of their edges. For a model that `is_revised`.
class NamedOffers {
 public:
  static constexpr Weight kNone = 255;

  /// For the layers that the batch has so far.
  void clear(const kernel::State& state) {
    by_name_.assign(2 * sizeof(kernel::Weights) * state.positions(), kNone);
  }

  /// Unless it has a lower one.
  void set(const kernel::Tables& tables, const kernel::BatchRound& round, EdgeIndex edge, Weight offer) {
    Weight* const own = &by_name_[2 * sizeof(kernel::Weights) * round.first_layer * tables.layer_size()];
    const auto [near, far] = tables.at<std::array<uint32_t, 2>>(round.tables->names)[edge];
    own[near] = own[far] = std::min(own[near], offer);
  }

  /// By lane.
  const Weight* row(Part part, uint32_t position) const {
    return &by_name_[kernel::name_in_both_parts(part, 16 * position)];
  }

 private:
  std::vector<Weight> by_name_;
};

}  // namespace seamgrid
