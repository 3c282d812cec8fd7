#pragma once

// A rare fault may do the work of many common ones. It can then cause most failures, though no hot shot ever
// has it. So shots are told apart by how many faults they have of each rare class, and those are pinned.

#include <map>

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

/// Scouts a process's disjoint strata, the likeliest first.
class StrataSearch {
 public:
  StrataSearch(RareClasses classes, Watched watched);

  /// A bound on the chance of the shots that no stratum has yet, failing or not.
  double left_out() const;
  /// Some shots must be left out. Throws `Error` if it has given too many.
  Stratum next(Judge& judge, Dice& dice);

 private:
  RareClasses classes_;
  Watched watched_;
  size_t given_ = 0;
  /// Counts for each rare class, by a bound on the chance of at least those. Every shot that is left out has
  /// at least those of one.
  std::multimap<double, std::vector<uint32_t>, std::greater<>> open_;
};

/// A rough chance of failing.
double scouted_chance(std::span<const Stratum> strata);

}  // namespace seamgrid::splitting
