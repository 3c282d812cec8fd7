#pragma once

#include <algorithm>
#include <optional>

#include "model/windows/period_graph.h"

namespace seamgrid {

/// The pattern of long walks through time that fades most slowly.
struct SlowestMode {
  double in_space = 0;  ///< What one step within a round multiplies it by.
  double in_time = 0;
  double width = 1;  ///< The detectors of a round that it is spread over.

  /// The hyperbolic cosine of its decay in a round.
  double stretch() const { return in_time > 0 ? std::clamp((1 - in_space) / in_time, 1.0, 1e100) : 1; }
};

/// Successive observables often see the same links, and then share most of the work.
class OverlapFinder {
 public:
  /// How many rounds two windows must share, so that a wrong string through all of them is as unlikely as a
  /// logical error. docs/internals/compiler.md has the formulas. Nothing if no walk between boundaries flips
  /// the observable: its errors are then no rate, and any junction could add to them.
  std::optional<double> needed_overlap(const PeriodGraph& graph);

 private:
  PeriodGraph latest_;
  SlowestMode mode_;  ///< Of `latest_`.
};

/// For rounds whose observables aren't known. All is in the costs of `needed_overlap`.
struct Fading {
  double in_a_round = 0;    ///< Of wrong strings.
  double logical_cost = 0;  ///< A bound: twice the cost from the deepest detector to the boundary.
};
Fading find_fading(const PeriodGraph& graph);

/// The least that `needed_overlap` takes a logical error to cost. So over that many rounds, wrong strings
/// fade by a factor of e to this power or more.
constexpr double kLeastLogicalCost = 4;

}  // namespace seamgrid
