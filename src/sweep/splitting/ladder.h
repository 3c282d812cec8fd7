#pragma once

#include <optional>

#include "sweep/splitting/population.h"

namespace seamgrid::splitting {

/// The heats by which a mixture comes down from one at which failures can be counted.
struct Ladder {
  /// By a small run of its own, which also sets the mixture's exponents. If no heat makes any shot fail,
  /// it has only heat 1, and so counts.
  static Ladder find(Mixture mixture, Judge& judge, Dice& dice);

  /// Makes runs large enough to meet any way of failing with one fault fewer than the scouts', if it matters.
  /// The ladder has `share` of the point's failures. Those of up to `known` faults are found by other means.
  /// Throws `Error` if no run can be so large.
  void allow_for_fewer_faults(double share, size_t known);

  /// Failing shots at heat 1. The work is in proportion to `size`, and the variance falls with it.
  Population descend(double size, Judge& judge, Dice& dice) const;

  Mixture mixture;
  /// They fall to 1, unless that takes too many steps. Such a ladder must not be descended.
  std::vector<double> heats = {1};
  double hot_chance = 1;     ///< About that of a failure at the first.
  double cold_chance = 0;    ///< The same at the last. It has no bias, but is mostly too low.
  size_t fewest_faults = 0;  ///< In any of the scouts, at any heat.
  double effort = 1;         ///< Runs are larger by this.
};

/// The least at which enough shots fail, if any.
std::optional<double> heat_needed(const Mixture& mixture, Judge& judge, Dice& dice);

}  // namespace seamgrid::splitting
