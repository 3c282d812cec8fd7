#pragma once

#include "sweep/splitting/judge.h"
#include "sweep/splitting/mixture.h"

namespace seamgrid::splitting {

/// Failing shots of a mixture whose rates are raised by a *heat*. The decoder keeps its own weights.
///
/// Invariant: for any set of failing shots, `chance` times the share of the population that lies in it is on
/// average the set's true chance at this heat. So `chance` has no bias, however few the shots are and however
/// little they are stirred, provided that no argument depends on them. See journal/decisions/splitting.md.
class Population {
 public:
  /// Draws `tries` shots, and keeps `size` copies of those that fail. The first three must outlive it.
  Population(const Mixture& mixture, Judge& judge, Dice& dice, double heat, uint64_t tries, size_t size);

  /// That a shot fails at this heat. 0 once no shot is left.
  double chance() const { return chance_; }
  const std::vector<Faults>& shots() const { return shots_; }

  /// Returns about the share of the shots that still fail with so many fewer faults.
  double cool_to(double heat);
  /// Draws this share of each shot's faults afresh, and keeps the change if the shot still fails.
  void stir(double share);

 private:
  double reweigh_to(double heat);
  double thin_to(double heat);
  // Counts and thresholds are by heated process.
  void add_faults(std::span<const PoissonTable> counts, Faults& faults);
  void remove_faults(std::span<const uint64_t> thresholds, Faults& faults);
  /// Makes the population of `trials_`, each as often on average as its weight says.
  void resample();

  const Mixture& mixture_;
  Judge& judge_;
  Dice& dice_;
  double heat_;
  double chance_ = 1;
  std::vector<Faults> shots_;
  std::vector<Faults> trials_;
  std::vector<double> weights_;  ///< As in `trials_`. They sum to the factor by which `chance_` changes.
};

}  // namespace seamgrid::splitting
