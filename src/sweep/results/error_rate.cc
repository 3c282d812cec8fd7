#include "sweep/results/error_rate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "sweep/splitting/policy.h"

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

/// Mistakes that each flip every observable by a chance of its own. That covers observables that fail
/// independently, always together or in random sets, and any two.
struct Mistakes {
  std::vector<double> flips;  ///< Of each observable in a shot, those that cancel included.
  double count = 0;           ///< In a shot. At least as many.

  /// That any observable is wrong after that share of a shot.
  double chance_in(double share) const {
    const double mean = count * share;
    const double reach = 8 * std::sqrt(mean) + 20;
    const auto first = static_cast<int>(std::max(mean - reach, 1.0));
    std::vector<double> signs;  // Each observable's mean sign after n mistakes.
    signs.reserve(flips.size());
    for (const double each : flips) signs.push_back(std::pow(1 - 2 * each / count, first));
    int unused = 0;
    double weight = std::exp(first * std::log(mean) - mean - lgamma_r(first + 1, &unused));
    double chance = 0;
    for (int n = first; n < mean + reach; weight *= mean / ++n) {
      double all_right = 1;
      for (size_t i = 0; i < flips.size(); ++i)
        all_right *= (1 + std::exchange(signs[i], signs[i] * (1 - 2 * flips[i] / count))) / 2;
      chance += weight * (1 - all_right);
    }
    return chance;
  }
};

/// Between those cases flips cancel less often, since the sets of observables must match. So this finds the
/// `Mistakes` that give the shot's rate and each observable's.
double per_round_of_sets(double per_shot, const std::vector<double>& shares, Round rounds) {
  constexpr double kIndependent = 1000;  // So many mistakes for each flip hardly ever flip two observables.
  const double by_itself = per_round(per_shot, shares, rounds);
  if (shares.size() == 1 || per_shot == 0) return by_itself;
  Mistakes mistakes;
  for (const double share : shares)
    mistakes.flips.push_back(hazard(2 * chance_of(share * hazard(per_shot))) / 2);
  double fewest = std::ranges::max(mistakes.flips);
  double most = mistakes.count = kIndependent * std::reduce(mistakes.flips.begin(), mistakes.flips.end());
  if (mistakes.chance_in(1) <= per_shot) return by_itself;
  while (most > fewest * (1 + 1e-9)) {
    mistakes.count = std::sqrt(fewest * most);
    (mistakes.chance_in(1) < per_shot ? fewest : most) = mistakes.count;
  }
  return std::min(by_itself, mistakes.chance_in(1 / static_cast<double>(rounds)));
}

// The counts don't show in which sets three or more observables fail. These two allow for any.

/// Flips cancel no more often than if all were of one set, and are no more than the observables' together.
double most_per_round(double per_shot, const std::vector<double>& shares, Round rounds) {
  const double likely = per_round_of_sets(per_shot, shares, rounds);
  if (shares.size() <= 2) return likely;
  const double overlap = std::reduce(shares.begin(), shares.end());
  const double all = chance_of(overlap * hazard(per_round(per_shot, shares, rounds)));
  return std::max(likely, per_shot < 0.5 ? std::min(all, flip_per_round(per_shot, rounds)) : all);
}

/// Where observables fail together, it takes away up to a third of the flips that are thought to cancel.
double least_per_round(double per_shot, const std::vector<double>& shares, Round rounds) {
  const double likely = per_round_of_sets(per_shot, shares, rounds);
  if (shares.size() <= 2) return likely;
  const double if_none_cancel = chance_of(hazard(per_shot) / static_cast<double>(rounds));
  const double doubt = std::clamp(2 * (std::reduce(shares.begin(), shares.end()) - 1), 0.0, 1.0 / 3);
  return std::lerp(likely, std::min(likely, if_none_cancel), doubt);
}

/// Takes observables without counts of their own for independent.
ErrorRate rate_by_counts(const Tally& tally, std::optional<Round> rounds, uint32_t observables) {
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
    rate.per_round = {per_round_of_sets(value, shares, *rounds), least_per_round(low, shares, *rounds),
                      most_per_round(high, shares, *rounds)};
  }
  return rate;
}

}  // namespace

ErrorRate error_rate(const Tally& tally, std::optional<Round> rounds, uint32_t observables) {
  ErrorRate rate = rate_by_counts(tally, rounds, observables);
  if (observables == 1 || tally.errors == 0 || !tally.observable_errors.empty()) return rate;

  // The most flips cancel if all observables fail together, and the fewest if they fail in random sets.
  const uint32_t count =
      observables == 0 ? kMaxCountedObservables : std::min(observables, kMaxCountedObservables);
  const double share_of_each = 1 / (2 - std::pow(2.0, 1.0 - count));
  Tally in_random_sets{.shots = tally.shots, .errors = tally.errors, .discards = tally.discards};
  in_random_sets.observable_errors.assign(count,
                                          std::ceil(static_cast<double>(tally.errors) * share_of_each));
  const std::array extremes{rate_by_counts(tally, rounds, 1), rate_by_counts(in_random_sets, rounds, count)};
  for (const ErrorRate& extreme : extremes) {
    if (rate.flag == ErrorRate::Flag::kNone && extreme.flag != rate.flag)
      return {extreme.flag, rate.per_shot};
  }
  if (!rate.per_round) return rate;
  const Estimate likely = rate.per_round_if_independent.emplace(*rate.per_round);
  for (const ErrorRate& extreme : extremes) {
    const auto [value, low, high] = extreme.per_round.value_or(likely);
    rate.per_round->low = std::min(rate.per_round->low, low);
    rate.per_round->high = std::max(rate.per_round->high, high);
    rate.has_only_a_range_per_round |= value < likely.low || value > likely.high;
  }
  return rate;
}

ErrorRate split_rate(const SplitTally& tally, std::optional<Round> rounds, uint32_t observables) {
  using Flag = ErrorRate::Flag;
  if (!tally.gives_estimate()) return {Flag::kTooFewRuns, {0, 0, 1}};
  // Student's t, by its series. The runs are skewed, so their spread is as unsure as that of half as many.
  const double freedom = static_cast<double>(tally.runs) / 2;
  const double factor =
      std::exp(std::hypot((1.96 + 2.37 / freedom + 3.1 / freedom / freedom) * tally.relative_error(),
                          splitting::Policy::kLeftOut));
  const double mean = std::min(tally.sum / static_cast<double>(tally.runs), 1.0);
  const double unseen = 1 + splitting::Policy::kUnseenExcess / static_cast<double>(tally.runs);
  ErrorRate rate{Flag::kNone, {mean, mean / factor, std::min(mean * factor * unseen, 1.0)}};
  const auto [value, low, high] = rate.per_shot;
  if (high >= 0.5) return {Flag::kSaturated, rate.per_shot};
  if (rounds.value_or(kEndless) == kEndless) return rate;
  // Flips of several observables cancel less often than those of one, and perhaps never.
  const double if_none_cancel = chance_of(hazard(low) / static_cast<double>(*rounds));
  rate.per_round = {flip_per_round(value, *rounds),
                    observables > 1 ? if_none_cancel : flip_per_round(low, *rounds),
                    flip_per_round(high, *rounds)};
  return rate;
}

std::string_view flag_name(ErrorRate::Flag flag) {
  constexpr std::array kNames{"", "too few shots", "no errors", "endless", "saturated", "too few runs"};
  return kNames.at(static_cast<size_t>(flag));
}

}  // namespace seamgrid
