#pragma once

#include <optional>

#include "sweep/splitting/population.h"

namespace seamgrid::splitting {

/// The heats by which a process comes down from one at which failures can be counted.
struct Ladder {
  /// By a small run of its own. Nothing if no heat makes enough shots fail.
  static std::optional<Ladder> find(FaultProcess process, Judge& judge, Dice& dice);

  /// Failing shots at heat 1. The work is in proportion to `size`, and the variance falls with it.
  Population descend(uint32_t size, Judge& judge, Dice& dice) const;

  FaultProcess process;
  std::vector<double> heats;  ///< Invariant: they fall, and the last is 1.
  double hot_chance = 1;      ///< About that of a failure at the first.
};

}  // namespace seamgrid::splitting
