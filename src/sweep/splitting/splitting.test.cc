#include <gmock/gmock.h>

#include <cmath>
#include <sstream>

#include "base/error.h"
#include "model/fixtures.testing.h"
#include "sweep/leases/local_count.h"
#include "sweep/results/error_rate.h"
#include "sweep/splitting/policy.h"
#include "sweep/splitting/splitter.h"

namespace seamgrid {
namespace {

constexpr Duration kHang = std::chrono::minutes(5);

ShotSource source_of(const std::string& dem, Rule rule = kDefaultRule) {
  auto device = std::make_shared<const SimulatedDevice>(compile_noisy_model(dem, "test"));
  return {device, rule, device->model.source_length(), NoiseKey("test")};
}

std::string repetition_code(int distance, double chance, int first = 0, int observable = 0) {
  std::string dem = fmt::format("error({}) D{} L{}\n", chance, first, observable);
  for (int i = first; i < first + distance - 2; ++i)
    dem += fmt::format("error({}) D{} D{}\n", chance, i, i + 1);
  return dem + fmt::format("error({}) D{}\n", chance, first + distance - 2);
}

/// By decoding every pattern of errors. Each line of `dem` is one, and its detectors are below 64.
double exact_rate(const std::string& dem, Rule rule = kDefaultRule) {
  std::map<std::pair<uint64_t, uint64_t>, double> chances = {{{0, 0}, 1}};  // By detectors and observables.
  std::istringstream lines(dem);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line.substr(line.find(' ')));
    std::map<char, uint64_t> flips;
    for (std::string word; words >> word;)
      flips[word[0]] ^= word == "^" ? 0 : 1ULL << std::stoi(word.substr(1));
    const double chance = std::stod(line.substr(line.find('(') + 1));
    for (const auto& [flipped, before] : std::exchange(chances, {})) {
      chances[flipped] += before * (1 - chance);
      chances[{flipped.first ^ flips['D'], flipped.second ^ flips['L']}] += before * chance;
    }
  }
  const ShotSource source = source_of(dem);
  const Model& model = source.device->model;
  const KernelModel tables(model);
  ShotDecoder decoder(tables, rule);
  double sum = 0;
  for (const auto& [flipped, chance] : chances) {
    RoundLists defects;
    for (uint32_t round = 0, bit = 0; round < source.shot_length; ++round, defects.end_round()) {
      for (uint32_t i = 0; i < model.kind(round, source.shot_length).detectors; ++i) {
        if ((flipped.first >> bit++ & 1) != 0) defects.items.push_back(i);
      }
    }
    uint64_t predicted = 0;
    EXPECT_TRUE(decoder.predict(source.shot_length, defects, {&predicted, 1}));
    if (predicted != flipped.second) sum += chance;
  }
  return sum;
}

double exact_rate(int distance, double chance, Rule rule = kDefaultRule) {
  return exact_rate(repetition_code(distance, chance), rule);
}

PlannedPoint point_of(const ShotSource& source, double max_relative_error, const SplitTally& earlier = {}) {
  return {.shots = source, .split = SplitPrefix(earlier, max_relative_error)};
}

RangeCount split(const PlannedPoint& point, size_t threads = 2) {
  LocalCount count({point}, {.threads = threads});
  EXPECT_TRUE(count.wait(kHang));
  return count.progress().counts.at(0);
}

void expect_near(const SplitTally& tally, double truth) {
  ASSERT_TRUE(tally.gives_estimate());
  EXPECT_NEAR(tally.sum / tally.runs / truth, 1, 4 * tally.relative_error());
}

/// The thread sanitizer has the time for this, where it lacks that for a whole estimate.
void expect_a_few_runs_at_once(const ShotSource& source) {
  LocalCount count({point_of(source, 0.05)}, {.threads = 2});
  const auto so_far = [&] { return count.progress().counts.at(0); };
  const Time limit = Clock::now() + kHang;
  while (!count.wait(std::chrono::milliseconds(1)) && so_far().split->finished < 4)
    ASSERT_LT(Clock::now(), limit);
  EXPECT_GE(so_far().split->finished, 4);
  EXPECT_EQ(so_far().failure, "");
}

using SplittingByRule = testing::TestWithParam<Rule>;

TEST_P(SplittingByRule, GivesTheExactSumOfARepetitionCode) {
  const double truth = exact_rate(7, 7e-5, GetParam());
  ASSERT_LT(truth, 1e-14);
  expect_near(split(point_of(source_of(repetition_code(7, 7e-5), GetParam()), 0.05)).split.value(), truth);
}

TEST_P(SplittingByRule, ThreadsShareThePlan) {
  expect_a_few_runs_at_once(source_of(repetition_code(7, 7e-5), GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, SplittingByRule, testing::ValuesIn(kRules),
                         [](const auto& each) { return std::string(rule_name(each.param)); });

TEST(Splitting, FindsAFatalFaultThatIsScarceWhenHot) {
  const std::string dem = repetition_code(9, 7e-4) + "error(1e-13) L0\n";
  expect_near(split(point_of(source_of(dem), 0.05)).split.value(), exact_rate(9, 7e-4) + 1e-13);
}

TEST(Splitting, FindsAShortCodeWhoseFailuresAreScarceWhenHot) {
  const std::string dem = repetition_code(9, 7e-4) + repetition_code(3, 2e-7, 10, 1);
  expect_near(split(point_of(source_of(dem), 0.05)).split.value(), exact_rate(9, 7e-4) + exact_rate(3, 2e-7));
}

using SplittingRareFaults = testing::TestWithParam<const char*>;

TEST_P(SplittingRareFaults, FindsThoseThatFailOnlyWithOthers) {
  const std::string code = repetition_code(11, 1e-3);
  const double truth = exact_rate(code + GetParam());
  ASSERT_GT(truth, 10 * exact_rate(code));
  expect_near(split(point_of(source_of(code + GetParam()), 0.1)).split.value(), truth);
}

INSTANTIATE_TEST_SUITE_P(
    , SplittingRareFaults,
    testing::Values("error(1e-8) D0 D1 ^ D2 D3 ^ D4 D5 ^ D6 D7\n",
                    "error(1e-8) D0 D1 ^ D1 D2 ^ D2 D3 ^ D3 D4\n", "error(1e-9) D1 D7\n",
                    "error(1e-7) D0 D1 ^ D1 D2 ^ D2 D3\nerror(1e-6) D4 D5 ^ D6 D7 ^ D8 D9\n",
                    "error(1e-10) D0 D1 ^ D2 D3 ^ D4 D5 ^ D6 D7 ^ D8 D9\nerror(1e-7) D0 D1 ^ D2 D3\n"));

TEST(Splitting, FindsFailuresThatTakeMoreRareFaultsThanArePinned) {
  const std::string dem = repetition_code(9, 1e-5) + "error(0.02) D0 D1\n";
  expect_near(split(point_of(source_of(dem), 0.05)).split.value(), exact_rate(dem));
}

TEST(Splitting, HarmlessFaultsThatSaturateDontEndTheWarmingOfOthers) {
  using namespace splitting;
  for (const double chance : {1e-4, 1.1e-4, 1.2e-4, 1.4e-4, 1.6e-4, 1.8e-4}) {
    const ShotSource source = source_of(repetition_code(9, chance) + "error(0.01) D8\n");
    const KernelModel tables(source.device->model);
    const FaultSpace space(*source.device, source.shot_length, source.rule);
    Mixture mixture{.families = 0};
    for (const bool is_harmless : {false, true}) {
      mixture.add_family(
          Mixture::bands_of(space, FaultProcess(space).only(space, [&](uint32_t table, uint32_t i) {
            return (space.tables[table].rates[i] > 1e-3) == is_harmless;
          })));
    }
    Judge judge(space, tables, source.rule, [] { return false; });
    Dice dice(source.key, 0);
    EXPECT_GT(Ladder::find(mixture, judge, dice).hot_chance, 0) << chance;
  }
}

ShotSource long_and_short_code() {
  return source_of(repetition_code(15, 4e-3) + repetition_code(9, 3e-4, 14, 1));
}

TEST(Splitting, ThreadsShareThePlanOfWeakSpots) { expect_a_few_runs_at_once(long_and_short_code()); }

TEST(Splitting, FindsAShortQuietCodeBesideALongNoisyOne) {
  expect_near(split(point_of(long_and_short_code(), 0.05)).split.value(),
              exact_rate(15, 4e-3) + exact_rate(9, 3e-4));
}

TEST(Splitting, MostRunsMeetAWayWithOneFaultFewerThatMakesHalfTheRate) {
  using namespace splitting;
  std::string dem = repetition_code(3, 1e-5);
  for (int copy = 0; copy < 30; ++copy) dem += repetition_code(5, 1e-4, 2 + 4 * copy);
  const ShotSource source = source_of(dem);
  const KernelModel tables(source.device->model);
  const FaultSpace space(*source.device, source.shot_length, source.rule);
  Judge judge(space, tables, source.rule, [] { return false; });
  Dice dice(source.key, 0);
  Ladder ladder = Ladder::find({.heated = Mixture::bands_of(space, FaultProcess(space))}, judge, dice);
  ASSERT_EQ(ladder.fewest_faults, 3);
  ladder.allow_for_fewer_faults(1, 1);
  int met = 0;
  for (int run = 0; run < 6; ++run)
    met += std::ranges::count(ladder.descend(1, judge, dice).shots(), 2, &Faults::size) != 0;
  EXPECT_GE(met, 4);
}

TEST(Splitting, RefusesNoiseSoLowThatOneFaultFewerCouldHide) {
  EXPECT_THAT(
      split(point_of(source_of(surface_code_dem({.distance = 9, .p_bulk = 1e-9, .p_seam = 1e-9})), 0.1))
          .failure,
      testing::HasSubstr("could miss a few sets"));
}

TEST(Splitting, RefusesTooManyKindsOfRareFault) {
  std::string dem = "error(0.01) D0\n";
  for (const int i : {6, 9}) {
    dem += fmt::format("error(1e-{0}) D{0}\nerror(1e-{0}) D1 ^ D{0}\nerror(1e-{0}) D1 ^ D2 ^ D{0}\n", i);
  }
  EXPECT_THAT(split(point_of(source_of(dem + "error(0.01) D4 L0\n"), 0.1)).failure,
              testing::HasSubstr("too many to split"));
}

TEST(Splitting, RefusesAChanceThatIsRoundedAwayWhereItCouldMatter) {
  const std::string tiny = "error(1e-21) L0\n";
  EXPECT_THAT(split(point_of(source_of(repetition_code(7, 1e-6) + tiny), 0.1)).failure,
              testing::HasSubstr("too small to be drawn"));
  expect_near(split(point_of(source_of(repetition_code(3, 1e-4) + tiny), 0.1)).split.value(),
              exact_rate(3, 1e-4));
}

TEST(Splitting, RunsThatAgreeExactlyStillGiveAnInterval) {
  SplitTally tally{.is_sized = true};
  while (!tally.gives_estimate()) tally.add({1e-9});
  EXPECT_LT(split_rate(tally, 1, 1).per_shot.low, 0.995e-9);
}

TEST(Splitting, FewIntervalsOfSkewedRunsLieBelowTheirMean) {
  splitting::Dice dice(NoiseKey("test"), 0);
  for (const double error : {0.2, 0.1}) {
    int below = 0;
    int above = 0;
    for (int point = 0; point < 2000; ++point) {
      SplitPrefix prefix({}, error);
      while (!prefix.is_done()) {
        const SplitOrder order = prefix.order(prefix.tally().finished).value();
        double sum = 0;  // A sixth of the mean comes from one run in forty.
        for (uint32_t i = 0; i < order.size; ++i)
          sum += 0.4 + 1.2 * dice.fraction() + (dice.below(40) == 0 ? 8 : 0);
        prefix.add(order, {1e-9 * sum / order.size});
      }
      const Estimate rate = split_rate(prefix.tally(), 1, 1).per_shot;
      below += rate.high < 1.2e-9;
      above += rate.low > 1.2e-9;
    }
    EXPECT_LE(below, 50) << error;
    EXPECT_LE(above, 50) << error;
  }
}

TEST(Splitting, EvenTwoShotsHaveNoBiasWhereFaultsOftenMendThem) {
  using namespace splitting;
  const ShotSource source = source_of(repetition_code(5, 0.1));
  const KernelModel tables(source.device->model);
  const FaultSpace space(*source.device, source.shot_length, source.rule);
  const Mixture mixture{.heated = Mixture::bands_of(space, FaultProcess(space))};
  Judge judge(space, tables, source.rule, [] { return false; });
  Dice dice(source.key, 0);
  SplitTally tally{.is_sized = true};
  while (tally.runs < 50000) {
    Population population(mixture, judge, dice, 6, 4, 2);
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
  const SplitTally alone = split(point_of(source, 0.02), 1).split.value();
  const SplitTally part = split(point_of(source, 0.25)).split.value();
  ASSERT_LT(part.runs, alone.runs);
  for (const SplitTally& earlier : {SplitTally(), part, alone}) {
    const SplitTally other = split(point_of(source, 0.02, earlier), 5).split.value();
    EXPECT_EQ(std::tie(other.runs, other.sum, other.norm), std::tie(alone.runs, alone.sum, alone.norm));
  }
}

TEST(Splitting, SaysSoIfNoNoiseMakesAShotFail) {
  const RangeCount progress = split(point_of(source_of("error(0.01) D0 L0\n"), 0.1));
  EXPECT_THAT(progress.failure, testing::HasSubstr("no shots fail"));
  EXPECT_EQ(split_rate(progress.split.value(), 1, 1).flag, ErrorRate::Flag::kTooFewRuns);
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

TEST(Splitting, PlanningMayBeGivenUpAtAnyMoment) {
  const ShotSource source = source_of(repetition_code(5, 0.3));  // It needs no heat.
  const KernelModel tables(source.device->model);
  const Splitter splitter(source, tables);
  int most_asked = 0;
  for (std::optional<SplitOutcome> outcome; !outcome; ++most_asked)
    outcome = splitter.run({0}, [&, asked = 0]() mutable { return ++asked > most_asked; });
  EXPECT_GT(most_asked, 2);
  const auto never = [] { return false; };
  EXPECT_EQ(splitter.run({0}, never)->per_shot, Splitter(source, tables).run({0}, never)->per_shot);
}

}  // namespace
}  // namespace seamgrid
