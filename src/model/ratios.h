#pragma once

// Models of graphs whose weights have no unit (docs/models.md, "Graphs by their ratios").

#include <bit>
#include <vector>

#include "model/model.h"

namespace seamgrid {

/// A *ratio* is a weight over the lightest that isn't 0, as a float. None is above this.
constexpr float kMaxRatio = 0x1p64F;

/// What `RoundKind::absent_weights` holds for a weight of 0. Other ratios are stored as their bits.
constexpr uint32_t kStoredZero = kMinWeight;
constexpr uint32_t stored_ratio(float ratio) {
  return ratio == 0 ? kStoredZero : std::bit_cast<uint32_t>(ratio);
}
/// Not for a certain edge, whose stored weight is 0.
constexpr float ratio_of(uint32_t stored) { return stored == kStoredZero ? 0 : std::bit_cast<float>(stored); }

struct WeightedEdge {
  int64_t low;
  int64_t high;   ///< Above `low`, or -1 for the boundary.
  double weight;  ///< Below 0 if the edge is likely, and minus infinity if it is certain.
  std::vector<uint32_t> observables;
  /// The other observables of parallel edges, each with its weight. See `Rival`.
  std::vector<std::pair<std::vector<uint32_t>, double>> rivals;
};

struct UnitlessGraph {
  uint64_t detectors = 0;
  uint32_t observables = 0;
  std::vector<WeightedEdge> edges;  ///< In any order. No two have the same ends.
};

/// A model that `has_ratios`. Throws `Error` past a limit.
Model compile_ratios(UnitlessGraph graph);

}  // namespace seamgrid
