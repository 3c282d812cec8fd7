#pragma once

#include <array>
#include <map>
#include <string_view>
#include <vector>

#include "model/graph/weights.h"

namespace seamgrid {

/// What an edge's start weights stand for: where only heralds guide, and where all parts do that ever will.
using StartChances = std::array<double, 2>;

/// An edge's detectors.
struct Ends {
  uint32_t low;
  uint32_t high;  ///< kNoDetector for the boundary.
  auto operator<=>(const Ends&) const = default;
};

/// An error that counts as several edges, of which no two share a detector.
struct SplitError {
  double chance;
  std::vector<Ends> pieces;
  auto operator<=>(const SplitError&) const = default;
};

/// Detectors are numbered from the round's first, and on into later rounds.
struct RoundChances {
  std::vector<StartChances> of_edges;  ///< By edge that isn't absent.
  std::vector<double> of_backers;      ///< By `RoundKind::backers`: that of the errors that each backs.
  /// By `RoundKind::rivals`: that of the errors with its edge's observables, and that of its own.
  std::vector<std::pair<double, double>> of_rivals;
  /// By all the detectors that they flip, of which the first is in this round. The likeliest comes first.
  std::map<std::vector<uint32_t>, std::vector<SplitError>> splits;
};

/// The probabilities behind a model's weights, which the model doesn't keep.
struct EdgeChances {
  WeightScale scale;
  Folding folding;  ///< It also tells apart rounds whose probabilities only round to the same weights.
  std::vector<RoundChances> by_slot;
};

/// For the model that `compile_model` makes of the text. It throws as that does.
EdgeChances compile_chances(std::string_view dem);

}  // namespace seamgrid
