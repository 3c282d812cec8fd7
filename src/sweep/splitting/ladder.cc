#include "sweep/splitting/ladder.h"

#include <cmath>

#include "base/error.h"
#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

/// A step takes out about as many faults as a failing shot can lose. So it also says how many to draw afresh.
void stir_after(double step, size_t times, Population& population) {
  for (size_t i = 0; i < times; ++i) population.stir(-std::expm1(-Policy::kRedrawnPerStep * step));
}

}  // namespace

std::optional<Ladder> Ladder::find(FaultProcess process, Judge& judge, Dice& dice) {
  if (process.mean() == 0) return std::nullopt;
  Ladder ladder{std::move(process)};
  const double mean = ladder.process.mean();
  const double most_faults =
      Policy::kMostFaultsPerPlace * std::min<double>(ladder.process.mechanisms(), judge.detectors() + 1);
  for (double heat = 1; heat == 1 || heat * mean <= most_faults;) {
    Population scouts(ladder.process, judge, dice, heat, Policy::kScoutingTries, Policy::kScouts);
    if (scouts.chance() < Policy::kLeastHotChance) {
      // The more faults a shot has, the more steeply its chance of failing can rise.
      heat *= 1 + std::clamp(2 / std::sqrt(heat * mean), 0.04, 1.0);
      continue;
    }
    ladder.hot_chance = scouts.chance();
    ladder.heats = {heat};
    for (double step = Policy::kFirstStep; heat > 1;) {
      const double survived = scouts.cool_to(heat = std::max(1.0, heat * std::exp(-step)));
      ladder.heats.push_back(heat);
      if (ladder.heats.size() > Policy::kMostSteps) throw Error("its error rate is too low even to split");
      stir_after(step, Policy::kStirs, scouts);
      if (scouts.chance() > 0) step *= std::exp(survived - Policy::kSurvivors);
    }
    return ladder;
  }
  return std::nullopt;
}

Population Ladder::descend(uint32_t size, Judge& judge, Dice& dice) const {
  const double wanted =
      size * (Policy::kLeastShots + Policy::kShotsPerStep * static_cast<double>(heats.size()));
  const double shots = std::min(wanted, std::ceil(Policy::kMostFaults / (heats[0] * process.mean() + 10)));
  const auto stirs = static_cast<size_t>((Policy::kStirs + 2) * wanted / shots) - 2;
  Population population(process, judge, dice, heats[0], std::ceil(wanted / hot_chance), shots);
  for (size_t i = 1; i < heats.size(); ++i) {
    if (i > 1) stir_after(std::log(heats[i - 2] / heats[i - 1]), stirs, population);
    population.cool_to(heats[i]);
  }
  return population;
}

}  // namespace seamgrid::splitting
