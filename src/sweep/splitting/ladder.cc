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

/// The least heat at which enough shots fail, or else the one at which most did.
struct Top {
  double heat = 1;
  std::optional<Population> scouts;  ///< Nothing if none failed, even with every mechanism as good as random.

  bool has_enough() const { return scouts && scouts->chance() >= Policy::kLeastHotChance; }
};

Top warm(const Mixture& mixture, Judge& judge, Dice& dice) {
  Top top;
  for (double heat = 1;;) {
    Population scouts(mixture, judge, dice, heat, Policy::kScoutingTries, Policy::kScouts);
    if (scouts.chance() > (top.scouts ? top.scouts->chance() : 0)) {
      top.heat = heat;
      top.scouts.emplace(std::move(scouts));
    }
    const double rising = mixture.rising_mean_at(heat);
    if (top.has_enough() || rising == 0) return top;
    // The more faults a shot gains, the more steeply its chance of failing can rise.
    heat *= 1 + std::clamp(2 / std::sqrt(rising), 0.04, 1.0);
  }
}

/// Makes the families reach together the heats that each would need alone, so that none hides another.
void balance(Mixture& mixture, Judge& judge, Dice& dice) {
  std::vector<double> tops;
  for (uint32_t alone = 0; alone < mixture.families; ++alone) {
    double saturation = 1;
    for (Mixture::Heated& each : mixture.heated) {
      each.exponent = each.family == alone;
      if (each.family == alone) saturation = std::max(saturation, std::pow(each.most_factor, 1 / each.pace));
    }
    tops.push_back(std::log(heat_needed(mixture, judge, dice).value_or(saturation)));
  }
  for (Mixture::Heated& each : mixture.heated)
    each.exponent = tops[each.family] == 0 ? 0 : tops[each.family] / std::ranges::max(tops);
}

/// In a run of size 1, at an effort of 1.
double usual_shots(const Ladder& ladder) {
  return Policy::kLeastShots + Policy::kShotsPerStep * static_cast<double>(ladder.heats.size());
}

double most_shots(const Ladder& ladder) {
  return std::ceil(Policy::kMostFaults / (ladder.mixture.mean_at(ladder.heats[0]) + 10));
}

/// The least chance that a hot try has some given set of so many faults, of which the first are pinned.
double least_chance_of_set(const Ladder& ladder, size_t faults) {
  double each = 1;
  for (const Mixture::Heated& band : ladder.mixture.heated)
    each = std::min(each, band.factor_at(ladder.heats[0]) * band.process->least_rate());
  double chance = std::pow(each, faults - ladder.mixture.pinned.size());
  for (const Mixture::Process& pinned : ladder.mixture.pinned)
    chance *= pinned->least_rate() / pinned->mean();
  return chance;
}

}  // namespace

std::optional<double> heat_needed(const Mixture& mixture, Judge& judge, Dice& dice) {
  const Top top = warm(mixture, judge, dice);
  return top.has_enough() ? std::optional(top.heat) : std::nullopt;
}

Ladder Ladder::find(Mixture mixture, Judge& judge, Dice& dice) {
  if (mixture.families > 1) balance(mixture, judge, dice);
  Ladder ladder{.mixture = mixture, .hot_chance = 0};
  Top top = warm(mixture, judge, dice);
  if (!top.scouts) return ladder;
  Population& scouts = *top.scouts;
  ladder.hot_chance = scouts.chance();
  ladder.heats = {top.heat};
  ladder.fewest_faults = scouts.shots()[0].size();
  for (double heat = top.heat, step = Policy::kFirstStep; heat > 1;) {
    const double survived = scouts.cool_to(heat = std::max(1.0, heat * std::exp(-step)));
    ladder.heats.push_back(heat);
    if (scouts.chance() > 0) ladder.cold_chance = scouts.chance();
    if (ladder.heats.size() > Policy::kMostSteps) return ladder;
    stir_after(step, Policy::kStirs, scouts);
    for (const Faults& shot : scouts.shots())
      ladder.fewest_faults = std::min(ladder.fewest_faults, shot.size());
    if (scouts.chance() > 0) step *= std::exp(survived - Policy::kSurvivors);
  }
  ladder.cold_chance = scouts.chance();
  return ladder;
}

void Ladder::allow_for_fewer_faults(double share, size_t known) {
  if (fewest_faults <= std::max(known + 1, mixture.pinned.size())) return;
  double factor = 1;
  for (const Mixture::Heated& band : mixture.heated) factor = std::max(factor, band.factor_at(heats[0]));
  const double shots =
      std::min(Policy::kShotsPerHeat * factor * share,
               Policy::kDrawsOfEachSet * hot_chance / least_chance_of_set(*this, fewest_faults - 1));
  if (shots <= effort * usual_shots(*this)) return;
  if (shots > most_shots(*this)) {
    throw Error(
        "its noise is {:.0f} times too low for failures to be counted, so splitting could miss a few sets of "
        "under {} faults that cause most of them: raise the noise",
        factor, fewest_faults);
  }
  effort = shots / usual_shots(*this);
}

Population Ladder::descend(double size, Judge& judge, Dice& dice) const {
  const double wanted = std::ceil(size * effort * usual_shots(*this));
  const double shots = std::min(wanted, most_shots(*this));
  const auto stirs = static_cast<size_t>((Policy::kStirs + 2) * wanted / shots) - 2;
  const double tries = std::ceil(wanted / (hot_chance > 0 ? hot_chance : Policy::kLeastHotChance));
  Population population(mixture, judge, dice, heats[0], tries, shots);
  for (size_t i = 1; i < heats.size(); ++i) {
    if (i > 1) stir_after(std::log(heats[i - 2] / heats[i - 1]), stirs, population);
    population.cool_to(heats[i]);
  }
  return population;
}

}  // namespace seamgrid::splitting
