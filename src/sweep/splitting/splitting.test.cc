#include <gmock/gmock.h>

#include <cmath>

#include "base/error.h"
#include "model/fixtures.testing.h"
#include "sweep/results/error_rate.h"
#include "sweep/splitting/policy.h"
#include "sweep/splitting/split_run.h"
#include "sweep/splitting/splitter.h"

namespace seamgrid {
namespace {

ShotSource source_of(const std::string& dem, Rule rule = kDefaultRule) {
  auto device = std::make_shared<const Device>(compile_noisy_model(dem, "test"));
  return {device, rule, device->model.source_length(), NoiseKey("test")};
}

std::string repetition_code(int distance, double chance, int first = 0, int observable = 0) {
  std::string dem = fmt::format("error({}) D{} L{}\n", chance, first, observable);
  for (int i = first; i < first + distance - 2; ++i)
    dem += fmt::format("error({}) D{} D{}\n", chance, i, i + 1);
  return dem + fmt::format("error({}) D{}\n", chance, first + distance - 2);
}

/// By decoding every pattern of errors.
double exact_rate(int distance, double chance, Rule rule = kDefaultRule) {
  const ShotSource source = source_of(repetition_code(distance, chance));
  const Model& model = source.device->model;
  const KernelModel tables(model);
  ShotDecoder decoder(tables, rule);
  double sum = 0;
  for (uint32_t errors = 0; errors < 1U << distance; ++errors) {
    RoundLists defects;
    for (uint32_t round = 0, bit = 0; round < source.shot_length; ++round, defects.end_round()) {
      for (uint32_t i = 0; i < model.kind(round, source.shot_length).detectors; ++i) {
        if (((errors ^ errors >> 1) >> bit++ & 1) != 0) defects.items.push_back(i);
      }
    }
    uint64_t predicted = 0;
    EXPECT_TRUE(decoder.predict(source.shot_length, defects, {&predicted, 1}));
    const int count = std::popcount(errors);
    if (predicted != (errors & 1)) sum += std::pow(chance, count) * std::pow(1 - chance, distance - count);
  }
  return sum;
}

SplitProgress split(const SplitPoint& point, size_t threads = 2) {
  SplitRun run({point}, {.threads = threads});
  EXPECT_TRUE(run.wait(std::chrono::minutes(5)));
  return run.progress();
}

void expect_near(const SplitTally& tally, double truth) {
  ASSERT_TRUE(tally.gives_estimate());
  EXPECT_NEAR(tally.sum / tally.runs / truth, 1, 4 * tally.relative_error());
}

TEST(Splitting, GivesTheExactSumOfARepetitionCodeUnderEveryRule) {
  for (const Rule rule : kRules) {
    const double truth = exact_rate(7, 7e-5, rule);
    ASSERT_LT(truth, 1e-14);
    expect_near(split({"", source_of(repetition_code(7, 7e-5), rule), 0.1}).tallies[0], truth);
  }
}

TEST(Splitting, FindsWaysOfFailingThatAreScarceWhenHot) {
  const std::string code = repetition_code(9, 7e-4);
  const double own = exact_rate(9, 7e-4);
  for (const auto& [more, rate] : std::map<std::string, double>{
           {"error(1e-13) L0\n", 1e-13}, {repetition_code(3, 2e-7, 10, 1), exact_rate(3, 2e-7)}}) {
    SCOPED_TRACE(more);
    expect_near(split({"", source_of(code + more), 0.05}).tallies[0], own + rate);
  }
}

TEST(Splitting, EvenTwoShotsHaveNoBiasWhereFaultsOftenMendThem) {
  using namespace splitting;
  const ShotSource source = source_of(repetition_code(5, 0.1));
  const KernelModel tables(source.device->model);
  const FaultSpace space(*source.device, source.shot_length);
  const FaultProcess process(space);
  Judge judge(space, tables, source.rule, [] { return false; });
  Dice dice(source.key, 0);
  SplitTally tally{.is_sized = true};
  while (tally.runs < 50000) {
    Population population(process, judge, dice, 6, 4, 2);
    for (const double heat : {4.0, 2.0, 1.0}) {
      population.stir(0.5);
      population.cool_to(heat);
    }
    tally.add({population.chance()});
  }
  EXPECT_LT(tally.relative_error(), 0.05);
  expect_near(tally, exact_rate(5, 0.1));
}

TEST(Splitting, IsTheSameOnAnyThreadsAndAfterAStop) {
  const ShotSource source = source_of(surface_code_dem({.distance = 3, .p_bulk = 1e-4}));
  const SplitTally alone = split({"", source, 0.02}, 1).tallies[0];
  const SplitTally part = split({"", source, 0.25}).tallies[0];
  ASSERT_LT(part.runs, alone.runs);
  for (const SplitTally& earlier : {SplitTally(), part, alone}) {
    const SplitTally other = split({"", source, 0.02, earlier}, 5).tallies[0];
    EXPECT_EQ(std::tie(other.runs, other.sum, other.norm), std::tie(alone.runs, alone.sum, alone.norm));
  }
}

TEST(Splitting, SaysSoIfNoNoiseMakesAShotFail) {
  const SplitProgress progress = split({"it", source_of("error(0.01) D0 L0\n"), 0.1});
  EXPECT_THAT(progress.failures, testing::ElementsAre(testing::HasSubstr("it: no shots fail")));
  EXPECT_EQ(split_rate(progress.tallies[0], 1, 1).flag, ErrorRate::Flag::kTooFewRuns);
}

TEST(Splitting, TrialsNeverCountAndWideOnesAreDoneAgainLarger) {
  using splitting::Policy;
  SplitPrefix prefix({}, 0.1);
  const auto trials = [&](double ratio) {
    const uint64_t first = prefix.tally().finished;
    EXPECT_FALSE(prefix.order(first + Policy::kTrials));
    for (uint64_t i = Policy::kTrials; i-- > 0;)
      prefix.add(prefix.order(first + i).value(), {i % 2 == 0 ? 1e-9 : 1e-9 * ratio});
  };
  trials(1000);
  EXPECT_FALSE(prefix.tally().is_sized);
  EXPECT_EQ(prefix.tally().size, Policy::kRetrialGrowth);
  prefix.add({Policy::kTrials, 1}, {1});
  trials(4);
  EXPECT_TRUE(prefix.tally().is_sized);
  EXPECT_EQ(prefix.tally().size, 2 * Policy::kRetrialGrowth);
  EXPECT_EQ(prefix.tally().runs, 0);
}

}  // namespace
}  // namespace seamgrid
