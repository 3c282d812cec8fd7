#pragma once

#include "model/graph/layers.h"
#include "model/model.h"

namespace seamgrid {

/// |ln((1 - p) / p)| in 1024ths, for 0 < p < 1. It is the same on every machine.
uint32_t cost_of(double probability);

/// Turns probabilities into weights, for one model.
class WeightScale {
 public:
  WeightScale(const Graph& graph, const Layers& layers);

  /// For 0 < p <= 1.
  Weight weight(double probability) const;

 private:
  uint32_t full_cost_;  ///< The cost that weighs kMaxWeight. At least 1.
};

}  // namespace seamgrid
