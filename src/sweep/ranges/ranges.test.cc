#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "decode/reference.h"
#include "model/fixtures.testing.h"
#include "sweep/leases/local_count.h"

namespace seamgrid {
namespace {

constexpr Duration kLong = std::chrono::minutes(5);

ShotSource source_of(const std::string& dem, std::optional<Round> length = std::nullopt) {
  auto device = std::make_shared<const SimulatedDevice>(compile_noisy_model(dem, "test"));
  return {device, Rule::kCorrelated, length.value_or(device->model.source_length()), NoiseKey("test")};
}

ShotSource noisy_code(Round length) {
  return source_of(surface_code_dem({.distance = 3, .p_bulk = 0.01}), length);
}

/// The shots that fail, by the reference decoder, one at a time.
std::vector<uint64_t> failed_shots(const ShotSource& source, uint64_t shots) {
  const Model& model = source.device->model;
  const Round length = source.shot_length;
  const size_t words = observable_words(model);
  std::vector<uint64_t> failed;
  Sample sample;
  for (uint64_t shot = 0; shot < shots; ++shot) {
    NoiseSampler().generate(*source.device, source.key,
                            {source.start_of(shot), static_cast<uint32_t>(length), length}, sample);
    const RoundLists edges = *reference_shot(model, source.rule, length, sample.defects);
    bool is_wrong = false;
    for (size_t word = 0; word < words; ++word) {
      uint64_t mistakes = model.observables(model.constant_observables())[word];
      for (Round round = 0; round < length; ++round) {
        mistakes ^= sample.observables[round * words + word];
        for (const EdgeIndex edge : edges[round])
          mistakes ^= model.observables(model.kind(round, length).edges[edge].observables)[word];
      }
      is_wrong |= mistakes != 0;
    }
    if (is_wrong) failed.push_back(shot);
  }
  return failed;
}

PlannedPoint point_of(const ShotSource& source, StopRules rules = {}) {
  return {.stop_rules = {rules},
          .shots = source,
          .shot_work = work_of_shot(source.device->model, source.shot_length),
          .kept_failed_shots = 3};
}

TEST(RangeDecoder, FindsTheShotsThatTheReferenceFails) {
  std::vector<ShotSource> sources{noisy_code(9), noisy_code(100)};
  for (uint64_t seed = 0; seed < 40; ++seed) sources.push_back(source_of(random_graph_dem(seed)));
  size_t failures = 0;
  for (const ShotSource& source : sources) {
    const KernelModel tables(source.device->model);
    RangeDecoder decoder(source, tables);
    const RangeOutcome outcome = decoder.decode({7, 53});
    std::vector<uint64_t> expected = failed_shots(source, 60);
    std::erase_if(expected, [](uint64_t shot) { return shot < 7; });
    EXPECT_EQ(outcome.failed, expected);
    EXPECT_TRUE(outcome.discarded.empty());
    EXPECT_TRUE(decoder.compare_with_reference(outcome, RoundRandom::mix(failures)).agrees);
    failures += expected.size();
  }
  EXPECT_GT(failures, 50);
}

TEST(RangeDecoder, TheComparisonSeesAWrongVerdictAndAnotherModelsEdges) {
  const ShotSource source = noisy_code(9);
  const KernelModel tables(source.device->model);
  RangeDecoder decoder(source, tables);
  RangeOutcome outcome = decoder.decode({3, 1});
  outcome.failed = outcome.failed.empty() ? std::vector<uint64_t>{3} : std::vector<uint64_t>{};
  EXPECT_FALSE(decoder.compare_with_reference(outcome, 0).agrees);

  const KernelModel other(
      compile_model(surface_code_dem({.distance = 3, .p_bulk = 0.0001, .p_seam = 0.3}), "test"));
  RangeDecoder misled(source, other);
  int disagreements = 0;
  for (uint64_t shot = 0; shot < 30; ++shot)
    disagreements += !misled.compare_with_reference(misled.decode({shot, 1}), 0).agrees;
  EXPECT_GT(disagreements, 0);
}

TEST(PrefixCount, StopsAtTheSameShotHoweverRangesAreCut) {
  const ShotSource source = noisy_code(9);
  const std::vector<uint64_t> failed{2, 3, 10, 40, 41, 77, 90};
  const std::vector<std::tuple<std::vector<StopRules>, uint64_t, uint64_t>> cases{
      {{{.max_errors = 5}}, 41, 4},  // One error and five shots were counted earlier.
      {{{.max_shots = 45, .max_errors = 5}}, 40, 3},
      {{{.max_errors = 2}, {.max_shots = 25}}, 20, 3},
      {{{.max_shots = 5}}, 0, 0}};
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<RangeOutcome> ranges;
    for (uint64_t first = 0; first < 100; first += ranges.back().range.shots) {
      RangeOutcome& outcome = ranges.emplace_back(RangeOutcome{{first, 1 + random() % 30}});
      const auto is_in = [&](uint64_t shot) { return shot >= first && shot - first < outcome.range.shots; };
      std::ranges::copy_if(failed, std::back_inserter(outcome.failed), is_in);
      std::ranges::copy_if(std::array{5, 41, 60}, std::back_inserter(outcome.discarded), is_in);
      outcome.mistakes.assign(outcome.failed.size(), 1);
    }
    const auto& [rules, shots, errors] = cases[trial % cases.size()];
    PrefixCount prefix(source, rules, {.shots = 5, .errors = 1}, 2);
    for (const RangeOutcome& outcome : ranges) {
      if (!prefix.is_done()) prefix.add(outcome);
    }
    ASSERT_TRUE(prefix.is_done());
    ASSERT_EQ(prefix.count().shots, shots);
    ASSERT_EQ(prefix.count().errors, errors);
    ASSERT_EQ(prefix.count().discards, shots > 5);
    ASSERT_EQ(prefix.count().failed_shots.size(), std::min<uint64_t>(errors, 2));
  }
}

TEST(RangeDecoder, GivesUpAComparisonWhenAskedAndCountsNothingOfIt) {
  const ShotSource source = noisy_code(200);
  const KernelModel tables(source.device->model);
  RangeDecoder decoder(source, tables);
  const RangeOutcome outcome = decoder.decode({0, 1});
  EXPECT_GT(decoder.compare_with_reference(outcome, 1).rounds, 0);
  const Comparison dropped = decoder.compare_with_reference(outcome, 1, [] { return true; });
  EXPECT_EQ(dropped.rounds, 0);
  EXPECT_TRUE(dropped.agrees);
}

TEST(LocalCount, CountsTheSameOnAnyNumberOfThreads) {
  const ShotSource source = noisy_code(9);
  const std::vector<uint64_t> failed = failed_shots(source, 3000);
  ASSERT_GT(failed.size(), 100);
  for (const size_t threads : {1, 5}) {
    LocalCount count({point_of(source, {.max_shots = 3000}), point_of(source, {.max_errors = 100})},
                     {.threads = threads});
    ASSERT_TRUE(count.wait(kLong));
    const LocalCount::Progress end = count.progress();
    EXPECT_EQ(end.counts[0].tally.shots, 3000);
    EXPECT_EQ(end.counts[0].tally.errors, failed.size());
    EXPECT_EQ(end.counts[1].tally.shots, failed[99] + 1);
    EXPECT_EQ(end.counts[1].tally.errors, 100);
    EXPECT_EQ(end.counts[1].failed_shots, std::vector(failed.begin(), failed.begin() + 3));
    EXPECT_EQ(end.points_done, 2);
    RangeEffort effort = end.counts[0].effort;
    effort += end.counts[1].effort;
    EXPECT_EQ(effort.wrong, 0);
    EXPECT_GT(effort.compared_with_reference, 0);
  }
}

TEST(LocalCount, ManyShortPointsLeaveNoPlaceTakenByTheirDroppedLeases) {
  const ShotSource source = noisy_code(9);
  const uint64_t first_failed = failed_shots(source, 500).at(0);
  LocalCount count(std::vector(300, point_of(source, {.max_errors = 1})), {.threads = 3});
  ASSERT_TRUE(count.wait(kLong));
  for (const RangeCount& each : count.progress().counts) EXPECT_EQ(each.tally.shots, first_failed + 1);
}

TEST(LocalCount, PointsWithoutRulesShareTheWorkUntilInterrupted) {
  const ShotSource source = noisy_code(9);
  std::atomic<bool> is_interrupted = false;
  LocalCount count({point_of(source), point_of(source)},
                   {.is_interrupted = [&] { return is_interrupted.load(); }});
  const auto has_none = [](const RangeCount& each) { return each.tally.shots == 0; };
  const Time limit = Clock::now() + kLong;
  while (std::ranges::any_of(count.progress().counts, has_none))
    ASSERT_TRUE(!count.wait(std::chrono::milliseconds(1)) && Clock::now() < limit);
  is_interrupted = true;
  ASSERT_TRUE(count.wait(kLong));
  const LocalCount::Progress end = count.progress();
  for (const RangeCount& each : end.counts)
    EXPECT_EQ(each.tally.shots * source.shot_length, each.effort.rounds);
  EXPECT_EQ(end.points_done, 0);
}

}  // namespace
}  // namespace seamgrid
