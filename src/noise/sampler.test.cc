#include "noise/sampler.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <cmath>
#include <map>
#include <random>

#include "base/hash.h"
#include "base/pack.h"
#include "model/fixtures.testing.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

Sample generate(const SimulatedDevice& device, const Extent& extent, std::string_view key = "key") {
  if (extent.first == Position{} && device.model.observable_count() != 0) {
    EXPECT_NO_THROW(SimulatedDevice::checked(device.stored_form(), {extent.shot_length}));
  }
  Sample sample;
  NoiseSampler().generate(device, NoiseKey(key), extent, sample);
  return sample;
}

/// Within five standard deviations.
void expect_chance(double count, double trials, double chance) {
  EXPECT_NEAR(count, trials * chance, 5 * std::sqrt(trials * chance * (1 - chance)) + 1e-6);
}

/// An outcome has a bit for each detector of the shot, and bit 63 for the first observable.
std::map<uint64_t, double> count_outcomes(const std::string& dem, uint32_t shots) {
  const SimulatedDevice device(compile_noisy_model(dem, "test"));
  const Round length = device.model.source_length();
  const Sample sample = generate(device, {{}, static_cast<uint32_t>(shots * length), length});
  std::map<uint64_t, double> counts;
  for (Round start = 0; start < shots * length; start += length) {
    uint64_t outcome = 0;
    for (Round round = 0; round < length; ++round) {
      const uint64_t first = device.model.first_detector(round, length);
      for (const DetectorIndex defect : sample.defects[start + round])
        outcome ^= uint64_t{1} << (first + defect);
      outcome ^= sample.observables[start + round] << 63;
    }
    ++counts[outcome];
  }
  return counts;
}

TEST(NoiseSampler, HoldsFewRoundsOfVeryManyEventsAtOnceAndDrawsThemAlike) {
  constexpr uint32_t kRounds = 64;
  constexpr size_t kEventsInARound = 300'000;
  SimulatedDevice device(
      compile_noisy_model("error(0.1) D0 L0\nerror(0.1) D0 D1\nerror(0.1) D1 D2\nerror(0.1) D2", "test"));
  for (NoiseTable& table : device.noise) {
    ASSERT_NE(table.members.size(), 0);
    table.event_count = PoissonTable(kEventsInARound);
  }
  const Extent extent{{}, kRounds, device.model.source_length()};
  const auto allocated = [] {
    const struct mallinfo2 heap = mallinfo2();
    return heap.uordblks + heap.hblkhd;
  };
  NoiseSampler sampler;
  Sample all;
  const size_t before = allocated();
  sampler.generate(device, NoiseKey("key"), extent, all);
  EXPECT_LT(allocated(), before + kRounds * kEventsInARound * sizeof(uint64_t) / 2);
  for (Round round = 0; round < kRounds; ++round) {
    Sample one;
    sampler.generate(device, NoiseKey("key"), {extent.at(round), 1, extent.shot_length}, one);
    EXPECT_EQ(one.defects.items, std::vector(all.defects[round].begin(), all.defects[round].end())) << round;
    EXPECT_EQ(one.observables.at(0), all.observables.at(round)) << round;
  }
}

TEST(NoiseSampler, DrawsWholeMechanismsWithTheirExactJointDistribution) {
  constexpr uint64_t kObservable = uint64_t{1} << 63;
  constexpr uint32_t kShots = 400000;
  const std::vector<std::tuple<double, std::string, uint64_t>> mechanisms{
      {0.2, "D0 D1 ^ D2 D3", 0b1111},   {0.2, "D1 D2", 0b110},   {0.01, "D0 D1 ^ D2 D3 ^ D4 D5", 0b111111},
      {0.1, "D5 L0", 32 | kObservable}, {0.5, "D3 D4", 0b11000}, {0.9, "D0", 1},
      {0.05, "L0", kObservable},        {1, "D6", 64},           {0, "D7", 128}};
  std::string dem;
  std::map<uint64_t, double> chances{{0, 1}};
  for (const auto& [probability, targets, flips] : mechanisms) {
    dem += fmt::format("error({}) {}\n", probability, targets);
    for (const auto& [outcome, chance] : std::exchange(chances, {})) {
      chances[outcome] += chance * (1 - probability);
      chances[outcome ^ flips] += chance * probability;
    }
  }
  std::map<uint64_t, double> counts = count_outcomes(dem, kShots);
  for (const auto& [outcome, count] : counts) EXPECT_GT(chances[outcome], 0) << outcome;
  for (const auto& [outcome, chance] : chances) expect_chance(counts[outcome], kShots, chance);
}

TEST(NoiseSampler, EveryDetectorFiresAsOftenAsTheModelSays) {
  constexpr uint32_t kLength = 9;
  constexpr uint32_t kShots = 30000;
  const SimulatedDevice device(compile_noisy_model(surface_code_dem(), "test"));
  const Sample sample = generate(device, {{}, kShots * kLength, kLength});
  for (Round round = 0; round < kLength; ++round) {
    const RoundKind& kind = device.model.kind(round, kLength);
    std::vector<double> counts(kind.detectors);
    for (Round shot = 0; shot < kShots; ++shot) {
      for (const DetectorIndex defect : sample.defects[shot * kLength + round]) ++counts.at(defect);
    }
    for (size_t i = 0; i < counts.size(); ++i) expect_chance(counts[i], kShots, kind.defect_chances[i]);
  }
}

TEST(NoiseSampler, RoundsAreTheSameHoweverTheyAreCutIntoBatches) {
  std::vector<std::string> models{surface_code_dem({.distance = 9}), toric_code_dem(4, 9, 0.05)};
  for (uint64_t seed = 0; seed < 200; ++seed) models.push_back(random_graph_dem(seed));
  std::mt19937 random(1);
  for (const std::string& dem : models) {
    const SimulatedDevice device(compile_noisy_model(dem, "test"));
    const Round length = device.model.allows_length(kEndless) ? kEndless : device.model.source_length();
    const Extent all{{Round{1} << 40, 0, 0}, 2000, length};
    Sample joined;
    for (uint32_t offset = 0; offset < all.rounds;) {
      const uint32_t rounds = std::min<uint32_t>(1 + random() % 20, all.rounds - offset);
      const Sample part = generate(device, {all.at(offset), rounds, length});
      for (size_t i = 0; i < rounds; ++i) joined.defects.add_round(part.defects[i]);
      joined.observables.insert(joined.observables.end(), part.observables.begin(), part.observables.end());
      offset += rounds;
    }
    const Sample whole = generate(device, all);
    ASSERT_TRUE(joined.defects == whole.defects) << dem;
    ASSERT_TRUE(joined.observables == whole.observables) << dem;
  }
}

TEST(NoiseSampler, ABatchHasTheDefectsOfErrorsThatBeganManyRoundsBefore) {
  const SimulatedDevice device(
      compile_noisy_model("repeat 200 {\nerror(0.01) D0 D1\nerror(0.2) D0 ^ D60\nshift_detectors 1\n}\n"
                          "repeat 60 {\nerror(0.01) D0 D1\nshift_detectors 1\n}",
                          "test"));
  const Round length = device.model.source_length();
  const Extent shot{{}, static_cast<uint32_t>(length), length};
  ASSERT_GT(length, 200);
  const Sample whole = generate(device, shot);
  for (uint32_t round = 0; round < length; ++round) {
    EXPECT_TRUE(
        std::ranges::equal(generate(device, {shot.at(round), 1, length}).defects[0], whole.defects[round]));
  }
}

TEST(NoiseSampler, EveryInstructionSetDrawsTheSameNoise) {
  // About 700,000 events, so that the top bits of some random words leave the choice open.
  std::vector<std::string> models{surface_code_dem({.distance = 11, .p_bulk = 0.05})};
  for (uint64_t seed = 0; seed < 20; ++seed) models.push_back(random_graph_dem(seed));
  for (const std::string& dem : models) {
    const SimulatedDevice device(compile_noisy_model(dem, "test"));
    ASSERT_TRUE(dem != models[0] || device.noise_of(5, 100).lane_classes.size() != 0);
    const Extent extent{{}, 5000, device.model.source_length()};
    Sample expected;
    NoiseSampler(InstructionSet::kPortable).generate(device, NoiseKey("key"), extent, expected);
    for (const InstructionSet set : supported_instruction_sets()) {
      Sample sample;
      NoiseSampler(set).generate(device, NoiseKey("key"), extent, sample);
      EXPECT_TRUE(sample.defects == expected.defects) << instruction_set_name(set);
      EXPECT_TRUE(sample.observables == expected.observables) << instruction_set_name(set);
    }
  }
}

TEST(NoiseSampler, AKeyGivesTheSameNoiseUntilTheVersionIsRaised) {
  const SimulatedDevice device(compile_noisy_model(
      "repeat 20 {\nerror(0.1) D0 D1\nerror(0.05) D1 D2 L0\nerror(0.4) D0 D2\n"
      "detector(0, 0) D0\ndetector(1, 0) D1\nshift_detectors(0, 1) 2\n}\ndetector(0, 0) D0",
      "test"));
  const Sample sample = generate(device, {{}, 1000, device.model.source_length()});
  EXPECT_EQ(kGeneratorVersion, 2);
  EXPECT_EQ(checksum(pack(std::tie(sample.defects.items, sample.defects.starts, sample.observables))),
            11272401376045859509U);
}

TEST(NoiseSampler, ARoundsFrequentErrorsAreItsOwnThoughItsOthersAreThoseOfTheRoundBefore) {
  const SimulatedDevice device(compile_noisy_model(
      "error(0.1) D0 D1\nerror(0.1) D1 D2\nerror(0.1) D2 D3\nerror(0.1) D3 D4\nerror(1) D2 L0\n", "test"));
  const Round length = device.model.source_length();
  const Sample sample = generate(device, {{}, static_cast<uint32_t>(100 * length), length});
  EXPECT_EQ(std::ranges::count(sample.observables, 1), 100);
}

TEST(NoiseSampler, FlipsAnyOfManySetsOfObservables) {
  constexpr uint32_t kObservables = 200;  // Their pairs are more sets than a place can hold.
  constexpr uint32_t kShots = 3000;
  std::string dem = "error(0.1) D0\n";
  for (uint32_t a = 0; a < kObservables; ++a) {
    for (uint32_t b = 0; b < a; ++b) dem += fmt::format("error(0.0005) L{} L{}\n", a, b);
  }
  const SimulatedDevice device(compile_noisy_model(dem, "test"));
  const Sample sample = generate(device, {{}, kShots, 1});
  for (uint32_t i = 0; i < kObservables; ++i) {
    double count = 0;
    for (uint32_t shot = 0; shot < kShots; ++shot)
      count += static_cast<double>(
          sample.observables[shot * observable_words(device.model) + i / 64] >> i % 64 & 1);
    expect_chance(count, kShots, odd_times(0.0005, kObservables - 1));
  }
}

TEST(NoiseSampler, OtherKeysAndOtherRoundsGetOtherNoise) {
  const SimulatedDevice device(compile_noisy_model(surface_code_dem(), "test"));
  const RoundLists first = generate(device, {{}, 100, 100}).defects;
  EXPECT_NE(first, generate(device, {{}, 100, 100}, "another key").defects);
  EXPECT_NE(first, generate(device, {{Round{1} << 32, 1, 0}, 100, 100}).defects);
}

TEST(NoiseSampler, HandlesRoundsOfMoreThan65536Detectors) {
  const SimulatedDevice device(compile_noisy_model("error(0.2) D3 D69999\nerror(1) D70000\n", "test"));
  const Round length = device.model.source_length();
  const Sample sample = generate(device, {{}, static_cast<uint32_t>(500 * length), length});
  expect_chance((static_cast<double>(sample.defects.items.size()) - 500) / 2, 500, 0.2);
}

TEST(SimulatedDevice, NoiseLevelsOfOneCircuitShareTheirLargeTables) {
  SharedTables tables;
  SimulatedDevice low(compile_noisy_model(surface_code_dem({.p_bulk = 0.001, .p_seam = 0.08}), "test"));
  SimulatedDevice high(compile_noisy_model(surface_code_dem({.p_bulk = 0.003}), "test"));
  const RoundLists before = generate(high, {{}, 100}).defects;
  low.share_tables(tables);
  high.share_tables(tables);
  EXPECT_EQ(low.noise[1].members.view().data(), high.noise[1].members.view().data());
  EXPECT_EQ(low.edge_ends.packed.at(1).view().data(), high.edge_ends.packed.at(1).view().data());
  EXPECT_EQ(generate(high, {{}, 100}).defects, before);
}

TEST(PoissonTable, HasTheRightMeanAndVariance) {
  constexpr int kDraws = 200000;
  for (const double mean : {0.0, 0.01, 3.7, 2500.0}) {
    const PoissonTable table(mean);
    const RoundRandom random(NoiseKey("key"), 0);
    double sum = 0;
    double squares = 0;
    for (int i = 0; i < kDraws; ++i) {
      const double deviation = table.draw(random.word(i)) - mean;
      sum += deviation;
      squares += deviation * deviation;
    }
    EXPECT_NEAR(sum / kDraws, 0, 5 * std::sqrt(mean / kDraws));
    EXPECT_NEAR(squares / kDraws, mean, 5 * std::sqrt((2 * mean * mean + mean) / kDraws));
  }
}

}  // namespace
}  // namespace seamgrid
