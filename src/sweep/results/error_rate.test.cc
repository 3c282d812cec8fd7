#include "sweep/results/error_rate.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace seamgrid {
namespace {

using Flag = ErrorRate::Flag;

ErrorRate rate_of(uint64_t shots, uint64_t errors, std::optional<Round> rounds) {
  return error_rate({shots, errors}, rounds, 1);
}

TEST(ErrorRate, ThereIsNonePerRoundWhereShotsMayBeSaturated) {
  EXPECT_FALSE(rate_of(1000, 490, 10).per_round);
  EXPECT_FALSE(rate_of(3, 1, 10).per_round);
}

TEST(ErrorRate, HasIntervalsAndFlags) {
  // The Wilson interval of 10 in 100 is 5.52% to 17.44%.
  EXPECT_NEAR(rate_of(100, 10, 1).per_round.value().low, 0.0552, 1e-4);
  EXPECT_NEAR(rate_of(100, 10, {}).per_shot.high, 0.1744, 1e-4);
  EXPECT_FALSE(rate_of(100, 10, {}).per_round);
  EXPECT_NEAR(rate_of(1000, 180, 2).per_round.value().value, 0.1, 1e-12);
  EXPECT_EQ(rate_of(1000, 0, 10).flag, Flag::kNoErrors);
  EXPECT_NEAR(rate_of(1000, 0, 10).per_round.value().high, 3.84e-4, 1e-6);
  EXPECT_EQ(rate_of(1000, 490, 10).flag, Flag::kSaturated);
  EXPECT_EQ(rate_of(1000, 1000, 10).flag, Flag::kSaturated);
  EXPECT_EQ(rate_of(3, 1, kEndless).flag, Flag::kEndless);
  EXPECT_EQ(rate_of(0, 0, 10).flag, Flag::kTooFewShots);
  EXPECT_EQ(rate_of(3, 0, 10).flag, Flag::kTooFewShots);
  EXPECT_EQ(rate_of(4, 1, 10).flag, Flag::kTooFewShots);
}

/// In each of 20 rounds, each set of observables is flipped with its chance.
using Flips = std::vector<std::pair<uint32_t, double>>;

ErrorRate simulate(const Flips& flips, uint64_t shots, std::mt19937_64& random) {
  Tally tally{shots};
  for (uint64_t shot = 0; shot < shots; ++shot) {
    uint32_t wrong = 0;
    for (const auto& [set, chance] : flips) {
      if (std::binomial_distribution(20, chance)(random) % 2 == 1) wrong ^= set;
    }
    tally.errors += wrong != 0;
    for (; wrong != 0; wrong &= wrong - 1) tally.add_observable_errors(std::countr_zero(wrong), 1);
  }
  return error_rate(tally, 20, 6);
}

TEST(ErrorRate, ThePerRoundIntervalCoversTheTruthForSeveralObservables) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test repeats.
  const Flips six_alike{{1, 0.01}, {2, 0.01}, {4, 0.01}, {8, 0.01}, {16, 0.01}, {32, 0.01}};
  const Flips unequal{{1, 0.03}, {2, 0.001}};
  const Flips together{{7, 0.03}};
  const Flips depolarizing{{1, 0.008}, {2, 0.008}, {3, 0.008}};
  for (const Flips& flips : {six_alike, unequal, together, depolarizing}) {
    double none = 1;
    for (const auto& [set, chance] : flips) none *= 1 - chance;
    int covered = 0;
    for (int turn = 0; turn < 100; ++turn) {
      const ErrorRate rate = simulate(flips, 2000, random);
      EXPECT_EQ(rate.flag, Flag::kNone);
      covered += rate.per_round.value().low < 1 - none && 1 - none < rate.per_round.value().high;
    }
    EXPECT_GE(covered, 88) << flips.size();
  }
  EXPECT_EQ(simulate({{1, 0.2}, {2, 0.001}}, 2000, random).flag, Flag::kSaturated);
}

/// The true chance for one round, and what 10^9 shots of 20 give, by the distribution of the wrong sets.
std::pair<double, ErrorRate> exact(const Flips& flips, uint32_t observables) {
  constexpr double kShots = 1e9;
  std::vector<double> wrong(size_t{1} << observables);
  wrong[0] = 1;
  double in_a_round = 0;
  for (int round = 0; round < 20; ++round) {
    for (const auto& [set, chance] : flips) {
      const std::vector<double> before = wrong;
      for (uint32_t i = 0; i < wrong.size(); ++i) wrong[i] = std::lerp(before[i], before[i ^ set], chance);
    }
    if (round == 0) in_a_round = 1 - wrong[0];
  }
  Tally tally{static_cast<uint64_t>(kShots), static_cast<uint64_t>(kShots * (1 - wrong[0]))};
  for (uint32_t observable = 0; observable < observables; ++observable) {
    double chance = 0;
    for (uint32_t i = 0; i < wrong.size(); ++i) chance += (i >> observable & 1) * wrong[i];
    tally.add_observable_errors(observable, static_cast<uint64_t>(kShots * chance));
  }
  return {in_a_round, error_rate(tally, 20, observables)};
}

TEST(ErrorRate, ThePerRoundValueIsRightForAnyTwoObservablesAndForRandomSets) {
  Flips any_set;
  for (uint32_t set = 1; set < 64; ++set) any_set.emplace_back(set, 0.0005);
  for (const auto& [flips, observables] : {std::pair(Flips{{1, 0.012}, {2, 0.012}, {3, 0.012}}, 2),
                                           {{{1, 0.01}, {3, 0.02}}, 2},
                                           {{{1, 1e-4}, {2, 3e-4}, {3, 1e-4}}, 2},
                                           {{{1, 0.01}, {2, 0.02}, {4, 0.01}}, 3},
                                           {{{7, 0.03}}, 3},
                                           {any_set, 6}}) {
    const auto [truth, rate] = exact(flips, observables);
    EXPECT_NEAR(rate.per_round.value().value / truth, 1, 1e-4) << flips.size();
  }
}

TEST(ErrorRate, ThePerRoundIntervalCoversAnySetsOfObservables) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test repeats.
  for (int turn = 0; turn < 5000; ++turn) {
    const uint32_t observables = 2 + random() % 5;
    Flips flips(1 + random() % 20);
    const double most =
        std::uniform_real_distribution(0.001, 0.05)(random) / static_cast<double>(flips.size());
    for (auto& [set, chance] : flips) {
      set = 1 + random() % ((1 << observables) - 1);
      chance = std::uniform_real_distribution(0.0, most)(random);
    }
    const auto [truth, rate] = exact(flips, observables);
    EXPECT_LT(rate.per_round.value().low, truth) << turn;
    EXPECT_GT(rate.per_round.value().high, truth) << turn;
  }
}

TEST(ErrorRate, ObservablesThatWereNotCountedGetARangeForAnyWayToFail) {
  Flips any_set;
  for (uint32_t set = 1; set < 64; ++set) any_set.emplace_back(set, 0.0003);
  for (const Flips& flips : {Flips{{63, 0.02}}, Flips{{1, 0.01}, {2, 0.01}}, any_set}) {
    const auto [truth, counted] = exact(flips, 6);
    EXPECT_FALSE(counted.has_only_a_range_per_round);
    const Tally tally{.shots = 1000000, .errors = static_cast<uint64_t>(1e6 * counted.per_shot.value)};
    for (const uint32_t observables : {0U, 6U, kMaxCountedObservables + 1, 100000U}) {
      const ErrorRate rate = error_rate(tally, 20, observables);
      EXPECT_LT(rate.per_round.value().low, truth) << observables;
      EXPECT_GT(rate.per_round.value().high, truth) << observables;
      EXPECT_TRUE(rate.has_only_a_range_per_round) << observables;
    }
  }
  EXPECT_FALSE(error_rate({.shots = 1000000, .errors = 100}, 20, 300).has_only_a_range_per_round);
  EXPECT_EQ(error_rate({.shots = 1000, .errors = 900}, 20, 300).flag, Flag::kSaturated);
}

}  // namespace
}  // namespace seamgrid
