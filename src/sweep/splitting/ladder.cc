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

/// Where warming ended.
struct Top {
  double heat = 1;
  std::optional<Population> scouts;  ///< Nothing if too few fail, and more heat would change nothing.
};

Top warm(const Mixture& mixture, Judge& judge, Dice& dice) {
  for (double heat = 1;;) {
    Population scouts(mixture, judge, dice, heat, Policy::kScoutingTries, Policy::kScouts);
    if (scouts.chance() >= Policy::kLeastHotChance) return {heat, std::move(scouts)};
    // The more faults a shot has, the more steeply its chance of failing can rise.
    const double next = heat * (1 + std::clamp(2 / std::sqrt(mixture.mean_at(heat)), 0.04, 1.0));
    const auto is_saturated = [&](const Mixture::Heated& each) {
      const double places = std::min<double>(each.process->mechanisms(), judge.detectors() + 1);
      return each.mean_at(next) == each.mean_at(heat) ||
             each.mean_at(next) > Policy::kMostFaultsPerPlace * places;
    };
    if (std::ranges::all_of(mixture.heated, is_saturated)) return {heat};
    heat = next;
  }
}

/// Makes the processes reach together the heats that each would need alone, so that none hides another.
void balance(Mixture& mixture, Judge& judge, Dice& dice) {
  std::vector<double> tops;
  for (Mixture::Heated& alone : mixture.heated) {
    for (Mixture::Heated& each : mixture.heated) each.exponent = &each == &alone;
    tops.push_back(std::log(warm(mixture, judge, dice).heat));
  }
  for (size_t i = 0; i < tops.size(); ++i)
    mixture.heated[i].exponent = tops[i] == 0 ? 0 : tops[i] / std::ranges::max(tops);
}

}  // namespace

std::optional<double> heat_needed(const Mixture& mixture, Judge& judge, Dice& dice) {
  const Top top = warm(mixture, judge, dice);
  return top.scouts ? std::optional(top.heat) : std::nullopt;
}

Ladder Ladder::find(Mixture mixture, Judge& judge, Dice& dice) {
  if (mixture.heated.size() > 1) balance(mixture, judge, dice);
  Ladder ladder{.mixture = mixture, .hot_chance = 0};
  Top top = warm(mixture, judge, dice);
  if (!top.scouts) return ladder;
  Population& scouts = *top.scouts;
  ladder.hot_chance = scouts.chance();
  ladder.heats = {top.heat};
  for (double heat = top.heat, step = Policy::kFirstStep; heat > 1;) {
    const double survived = scouts.cool_to(heat = std::max(1.0, heat * std::exp(-step)));
    ladder.heats.push_back(heat);
    if (ladder.heats.size() > Policy::kMostSteps) throw Error("its error rate is too low even to split");
    stir_after(step, Policy::kStirs, scouts);
    if (scouts.chance() > 0) step *= std::exp(survived - Policy::kSurvivors);
  }
  ladder.cold_chance = scouts.chance();
  return ladder;
}

Population Ladder::descend(double size, Judge& judge, Dice& dice) const {
  const double wanted =
      std::ceil(size * (Policy::kLeastShots + Policy::kShotsPerStep * static_cast<double>(heats.size())));
  const double shots = std::min(wanted, std::ceil(Policy::kMostFaults / (mixture.mean_at(heats[0]) + 10)));
  const auto stirs = static_cast<size_t>((Policy::kStirs + 2) * wanted / shots) - 2;
  const double tries = std::ceil(wanted / std::max(hot_chance, Policy::kLeastHotChance));
  Population population(mixture, judge, dice, heats[0], tries, shots);
  for (size_t i = 1; i < heats.size(); ++i) {
    if (i > 1) stir_after(std::log(heats[i - 2] / heats[i - 1]), stirs, population);
    population.cool_to(heats[i]);
  }
  return population;
}

}  // namespace seamgrid::splitting
