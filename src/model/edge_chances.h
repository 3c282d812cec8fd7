#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "model/graph/weights.h"

namespace seamgrid {

/// What an edge's start weights stand for: where only heralds guide, and where all parts do that ever will.
using StartChances = std::array<double, 2>;

/// The probabilities behind a model's weights, which the model doesn't keep.
struct EdgeChances {
  WeightScale scale;
  Folding folding;  ///< It also tells apart rounds whose probabilities only round to the same weights.
  std::vector<std::vector<StartChances>> by_slot;  ///< And by edge that isn't absent.
};

/// For the model that `compile_model` makes of the text. It throws as that does.
EdgeChances compile_chances(std::string_view dem);

}  // namespace seamgrid
