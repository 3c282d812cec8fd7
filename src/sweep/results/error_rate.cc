#include "sweep/results/error_rate.h"

#include <array>
#include <cmath>
#include <numeric>

namespace seamgrid {
namespace {

/// Wilson's score interval, which stays sound with few errors or none.
Estimate wilson(double errors, double shots) {
  constexpr double kZ = 1.959964;
  const double rate = errors / shots;
  const double spread = kZ * kZ / shots;
  const double centre = (rate + spread / 2) / (1 + spread);
  const double radius = std::sqrt(spread * (rate * (1 - rate) + spread / 4)) / (1 + spread);
  return {rate, rate == 0 ? 0 : centre - radius, rate == 1 ? 1 : centre + radius};
}

/// Chances of independent events add up on this scale.
double hazard(double chance) { return -std::log1p(-chance); }
double chance_of(double hazard) { return -std::expm1(-hazard); }

/// The chance of a flip in each round that gives this chance of an odd number of flips in a shot.
double flip_per_round(double per_shot, Round rounds) {
  if (per_shot >= 0.5) return 0.5;
  return -std::expm1(std::log1p(-2 * per_shot) / static_cast<double>(rounds)) / 2;
}

/// Each observable's hazard, as a share of the whole shot's. They sum to 1 if the observables fail
/// independently, and to more if they fail together.
std::vector<double> hazard_shares(const Tally& tally, double shots, uint32_t observables) {
  const auto errors = static_cast<double>(tally.errors);
  if (errors == 0 || errors == shots) return {1};
  // Without their own counts, observables are taken as independent and alike, as sinter takes them.
  std::vector<double> shares(tally.observable_errors.empty() ? observables : 0, 1.0 / observables);
  for (const uint64_t count : tally.observable_errors) {
    if (count > 0) shares.push_back(hazard(static_cast<double>(count) / shots) / hazard(errors / shots));
  }
  return shares;
}

/// Flips cancel in pairs for each observable by itself, so each is brought back to one round by itself. That
/// is exact if the observables fail independently, or always together.
double per_round(double per_shot, const std::vector<double>& shares, Round rounds) {
  double sum = 0;
  for (const double share : shares)
    sum += hazard(flip_per_round(chance_of(share * hazard(per_shot)), rounds));
  return chance_of(sum / std::reduce(shares.begin(), shares.end()));
}

/// Between those cases flips cancel less often, since the sets of observables must match. Only the flips of
/// one observable alone are sure to cancel as above, and they are at least 2 - sum(shares) of all.
double least_per_round(double per_shot, const std::vector<double>& shares, Round rounds) {
  const double alone = std::clamp(2 - std::reduce(shares.begin(), shares.end()), 0.0, 1.0);
  const double if_none_cancel = chance_of(hazard(per_shot) / static_cast<double>(rounds));
  const double usual = per_round(per_shot, shares, rounds);
  return std::lerp(std::min(if_none_cancel, usual), usual, alone * alone);
}

}  // namespace

ErrorRate error_rate(const Tally& tally, std::optional<Round> rounds, uint32_t observables) {
  using Flag = ErrorRate::Flag;
  if (tally.shots <= tally.discards) return {Flag::kTooFewShots, {0, 0, 1}};
  const auto shots = static_cast<double>(tally.shots - tally.discards);
  ErrorRate rate{tally.errors == 0 ? Flag::kNoErrors : Flag::kNone,
                 wilson(static_cast<double>(tally.errors), shots)};
  if (rounds == kEndless) return {Flag::kEndless, rate.per_shot};

  const auto [value, low, high] = rate.per_shot;
  const std::vector<double> shares = hazard_shares(tally, shots, std::max(observables, 1U));
  const double worst = std::ranges::max(shares);
  const Estimate worst_observable = wilson(shots * chance_of(worst * hazard(value)), shots);
  if (std::max(worst_observable.high, chance_of(worst * hazard(high))) >= 0.5)
    rate.flag = worst_observable.low >= 0.25 ? Flag::kSaturated : Flag::kTooFewShots;
  if (rounds && rate.flag != Flag::kSaturated && rate.flag != Flag::kTooFewShots) {
    rate.per_round = {per_round(value, shares, *rounds), least_per_round(low, shares, *rounds),
                      per_round(high, shares, *rounds)};
  }
  return rate;
}

std::string_view flag_name(ErrorRate::Flag flag) {
  constexpr std::array kNames{"", "too few shots", "no errors", "endless", "saturated"};
  return kNames.at(static_cast<size_t>(flag));
}

}  // namespace seamgrid
