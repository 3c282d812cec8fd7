#include "decode/kernel.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "decode/reference.h"
#include "decode/slabs.testing.h"
#include "model/fixtures.testing.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

using Random = std::mt19937_64;

/// One round, in which a few detectors have hundreds of edges. Weights take all values.
std::string hub_dem(uint32_t detectors, Random& random) {
  std::string dem;
  const auto chance = [&] { return 0.45 * std::exp(-std::uniform_real_distribution(0.0, 7.0)(random)); };
  const auto piece = [&] {
    const uint32_t a = random() % detectors;
    const uint32_t b = random() % 3 == 0 ? random() % 4 * (detectors / 4) : random() % detectors;
    return a == b ? fmt::format("D{}", a) : fmt::format("D{} D{}", a, b);
  };
  for (uint32_t i = 0; i < 4 * detectors; i++) {
    dem += fmt::format("error({}) {}{}\n", chance(), piece(), i % 3 == 0 ? " ^ " + piece() : "");
  }
  return dem;
}

/// Each test keeps a kernel for each instruction set through all of its models, as a unit does.
class KernelTest : public testing::Test {
 protected:
  KernelTest() {
    for (const InstructionSet set : supported_instruction_sets()) kernels.emplace_back(set);
  }

  void expect_reference(const KernelModel& model, const Slab& slab, RoundsView defects) {
    for (const Rule rule : {Rule::kPlain, Rule::kCorrelated}) {
      SCOPED_TRACE(fmt::format("{}, rounds {} to {}", rule_name(rule), slab.begin, slab.end));
      const auto expected = reference_slab(model.model(), rule, slab, defects);
      (expected ? explained : failed)++;
      for (size_t set = 0; set < kernels.size(); set++) {
        SCOPED_TRACE(instruction_set_name(static_cast<InstructionSet>(set)));
        ASSERT_EQ(kernels[set].decode(model, rule, slab, defects, edges), expected.has_value());
        std::ranges::sort(edges);
        ASSERT_TRUE(!expected || edges == *expected);
      }
    }
  }

  /// Some slabs of sampled shots, and of arbitrary defects.
  void expect_reference_on_shots(const std::string& dem, int shots, Random& random) {
    const NoisyModel noisy = compile_noisy_model(dem, "test");
    const KernelModel model(noisy.model);
    for (int shot = 0; shot < shots && !HasFailure(); shot++) {
      const Round longer = noisy.model.source_length() + Round{noisy.model.folding().period} * (random() % 9);
      const Round length = noisy.model.allows_length(longer) ? longer : noisy.model.source_length();
      const Slab slab = random_slab(length, random);
      const RoundLists defects = sample_shot(noisy, length, random).defects;
      expect_reference(model, slab, RoundsView(defects).slice(slab.begin, slab.rounds()));
      const double chances[] = {0.003, 0.03, 0.2, 0.6};
      expect_reference(model, slab, random_defects(noisy.model, slab, chances[random() % 4], random));
    }
  }

  std::deque<Kernel> kernels;
  std::vector<SlabEdge> edges;
  int explained = 0;
  int failed = 0;
};

TEST_F(KernelTest, MatchesTheReferenceOnLatticesWithSeams) {
  for (uint64_t seed = 0; seed < 24 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const double bulk[] = {0.001, 0.003, 0.005, 0.02};
    expect_reference_on_shots(surface_code_dem({.distance = static_cast<uint32_t>(3 + seed % 7),
                                                .p_bulk = bulk[seed % 4],
                                                .p_seam = seed % 5 == 0 ? 0.3 : 0.1,
                                                .spelling = static_cast<Spelling>(seed % 3)}),
                              6, random);
  }
  EXPECT_GT(explained, 500);
}

TEST_F(KernelTest, MatchesTheReferenceOnRandomGraphs) {
  for (uint64_t seed = 0; seed < 600 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    expect_reference_on_shots(random_graph_dem(seed), 6, random);
  }
  EXPECT_GT(explained, 5000);
  EXPECT_GT(failed, 200);
}

TEST_F(KernelTest, MatchesTheReferenceWithHundredsOfEdgesAtADetector) {
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    expect_reference_on_shots(hub_dem(20 + 40 * seed, random), 4, random);
  }
}

TEST_F(KernelTest, MatchesTheReferenceWithoutABoundary) {
  Random random(1);
  expect_reference_on_shots(toric_code_dem(6, 8, 0.02), 40, random);
  EXPECT_GT(failed, 10);
  EXPECT_GT(explained, 80);
}

TEST_F(KernelTest, MatchesTheReferenceWhenClustersGrowForHundredsOfTicks) {
  Random random(2);
  const KernelModel model(compile_model(repetition_code_dem(60, 40, 0.01), "test"));
  const Slab slab{40, 0, 40};
  for (int shot = 0; shot < 10; shot++) {
    expect_reference(model, slab, random_defects(model.model(), slab, 0.002, random));
  }
}

TEST_F(KernelTest, DecodesAnEndlessShotPastRound2To32) {
  Random random(3);
  const KernelModel built(compile_model(surface_code_dem(), "test"));
  const KernelModel model(built.model(),
                          Blob(Bytes(built.tables().view().begin(), built.tables().view().end())));
  for (const Round begin : {Round{0}, (Round{1} << 32) - 5, (Round{1} << 39) + 1}) {
    const Slab slab{kEndless, begin, begin + 20};
    expect_reference(model, slab, random_defects(model.model(), slab, 0.08, random));
  }
}

TEST_F(KernelTest, DecodesOver100000DefectsAndEveryDetectorFiring) {
  Random random(4);
  const KernelModel model(compile_model(surface_code_dem({.distance = 15}), "test"));
  const Slab slab{kEndless, 7, 307};
  for (const double chance : {1.0, 0.3}) {
    const RoundLists defects = random_defects(model.model(), slab, chance, random);
    EXPECT_GT(defects.items.size(), 100'000 * chance);
    expect_reference(model, slab, defects);
  }
  // The kernels give back their memory here.
  expect_reference(model, slab, random_defects(model.model(), slab, 0.02, random));
}

TEST_F(KernelTest, RefusesASlabTooLargeToNumber) {
  const KernelModel model(compile_model(surface_code_dem({.distance = 15}), "test"));
  RoundLists defects;
  defects.add_round(std::vector<uint32_t>{0});
  defects.starts.resize((1 << 20) + 1, 1);
  EXPECT_THROW(kernels.back().decode(model, Rule::kPlain, {kEndless, 0, 1 << 20}, defects, edges), Error);
}

}  // namespace
}  // namespace seamgrid
