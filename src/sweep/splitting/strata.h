#pragma once

// A rare fault may do the work of many common ones. It can then cause most failures, though no hot shot ever
// has it. So shots are told apart by how many faults they have of each rare class, and those are pinned.

#include "sweep/splitting/ladder.h"
#include "sweep/splitting/rare_classes.h"

namespace seamgrid::splitting {

/// The shots with a given count for each rare class. `Policy::kMostPinned` stands for that many or more, and
/// such a class is heated too, after the common faults.
struct Stratum {
  /// What one of the ladder's cold shots counts for.
  double weight_of(const Faults& shot) const;

  Ladder ladder;
  double weight = 1;  ///< If it has no rare faults but the pinned ones.
};

/// They are disjoint, and the shots that they leave out, failing or not, are at most `Policy::kLeftOut` of
/// the failures: theirs and `others`. Throws `Error` if that takes too many.
std::vector<Stratum> find_strata(const RareClasses& classes, Watched watched, double others, Judge& judge,
                                 Dice& dice);

/// A rough chance of failing.
double scouted_chance(std::span<const Stratum> strata);

}  // namespace seamgrid::splitting
