#include "sweep/splitting/strata.h"

#include <map>

#include "base/error.h"
#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

/// By rare class.
using Counts = std::vector<uint32_t>;

/// `at_least` is the product of mean^count / count! over the classes.
Stratum stratum_of(const RareClasses& classes, Watched watched, const Counts& counts, double at_least,
                   Judge& judge, Dice& dice) {
  Mixture mixture{.watched = watched, .heated = classes.common};
  double weight = at_least;
  for (size_t i = 0; i < counts.size(); ++i) {
    mixture.pinned.insert(mixture.pinned.end(), counts[i], classes.rare[i].process);
    if (counts[i] == Policy::kMostPinned) {
      mixture.add_family(classes.rare[i].bands);
    } else {
      weight *= std::exp(-classes.rare[i].process->mean());
    }
  }
  return {Ladder::find(std::move(mixture), judge, dice), weight};
}

}  // namespace

// Any kMostPinned of a class's faults could have been the pinned ones, so the shot is drawn in that many
// ways.
double Stratum::weight_of(const Faults& shot) const {
  Counts unpinned(ladder.mixture.families);
  double result = weight;
  for (const Fault fault : std::span(shot).subspan(ladder.mixture.pinned.size())) {
    const uint32_t family = ladder.mixture.heated[fault.source].family;
    if (family == 0) continue;
    const double count = ++unpinned[family];
    result *= count / (count + Policy::kMostPinned);
  }
  return result;
}

StrataSearch::StrataSearch(RareClasses classes, Watched watched)
    : classes_(std::move(classes)), watched_(watched), open_{{1, Counts(classes_.rare.size())}} {}

double StrataSearch::left_out() const {
  double chance = 0;
  for (const auto& each : open_) chance += each.first;
  return chance;
}

Stratum StrataSearch::next(Judge& judge, Dice& dice) {
  if (given_++ == Policy::kMostStrata) {
    throw Error(
        "its noise has {} classes of rare faults, by size and chance, and over {} combinations of them could "
        "matter, which is too many to split: give the rare errors fewer distinct chances, or count this "
        "point",
        classes_.rare.size(), Policy::kMostStrata);
  }
  const auto [at_least, counts] = *open_.begin();
  open_.erase(open_.begin());
  // Raising no count before the last that isn't 0 reaches each combination once.
  for (size_t i = counts.size(); i-- > 0;) {
    Counts more = counts;
    if (++more[i] <= Policy::kMostPinned)
      open_.emplace(at_least * classes_.rare[i].process->mean() / more[i], more);
    if (counts[i] != 0) break;
  }
  return stratum_of(classes_, watched_, counts, at_least, judge, dice);
}

double scouted_chance(std::span<const Stratum> strata) {
  double chance = 0;
  for (const Stratum& stratum : strata) chance += stratum.weight * stratum.ladder.cold_chance;
  return chance;
}

}  // namespace seamgrid::splitting
