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

std::vector<Stratum> find_strata(const RareClasses& classes, Watched watched, double others, Judge& judge,
                                 Dice& dice) {
  std::vector<Stratum> strata;
  // By a bound on the chance of at least these counts. Every shot outside `strata` has at least those of one.
  std::multimap<double, Counts, std::greater<>> next = {{1, Counts(classes.rare.size())}};
  for (double left_out = 1; left_out > Policy::kLeftOut * (others + scouted_chance(strata));) {
    if (strata.size() == Policy::kMostStrata) {
      throw Error(
          "its noise has {} classes of rare faults, by size and chance, and over {} combinations of them "
          "could "
          "matter, which is too many to split: give the rare errors fewer distinct chances, or count this "
          "point",
          classes.rare.size(), Policy::kMostStrata);
    }
    const auto [at_least, counts] = *next.begin();
    next.erase(next.begin());
    strata.push_back(stratum_of(classes, watched, counts, at_least, judge, dice));
    // Raising no count before the last that isn't 0 reaches each combination once.
    for (size_t i = counts.size(); i-- > 0;) {
      Counts more = counts;
      if (++more[i] <= Policy::kMostPinned)
        next.emplace(at_least * classes.rare[i].process->mean() / more[i], more);
      if (counts[i] != 0) break;
    }
    left_out = 0;
    for (const auto& each : next) left_out += each.first;
  }
  return strata;
}

double scouted_chance(std::span<const Stratum> strata) {
  double chance = 0;
  for (const Stratum& stratum : strata) chance += stratum.weight * stratum.ladder.cold_chance;
  return chance;
}

}  // namespace seamgrid::splitting
