#include "decode/kernel.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>

#include "base/error.h"
#include "decode/ensemble.h"
#include "decode/interruption.h"
#include "decode/kernel/state.h"
#include "decode/kernel/tables.h"
#include "decode/reference.h"
#include "decode/slabs.testing.h"
#include "model/fixtures.testing.h"
#include "model/hubs.h"
#include "model/limits.h"
#include "model/revised.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

using Random = std::mt19937_64;

/// One round, in which a few detectors have hundreds of edges. Weights take all values.
std::string hub_dem(uint32_t detectors, Random& random, uint32_t heralds = 0) {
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
  for (uint32_t herald = detectors; herald < detectors + heralds; herald++) {
    dem += fmt::format("error({}) D{} ^ {}\n", chance(), herald, piece());
    dem += fmt::format("error({}) D{} ^ {} ^ {}\n", chance(), herald, piece(), piece());
  }
  return dem;
}

struct ChainOptions {
  uint32_t length = 9;   ///< Of each of the two chains.
  uint32_t heralds = 0;  ///< For each edge.
  uint32_t backers =
      1;               ///< For each edge of the first chain: how many of the second's share an error with it.
  uint32_t delay = 0;  ///< The most rounds between those.
  uint32_t herald_delay = 0;  ///< The rounds from an edge to its heralds.
  uint32_t dead = 0;          ///< Checks, of either chain.
};

/// Two repetition codes in a loop, with coordinates and random probabilities.
std::string chains_dem(const ChainOptions& options, Random& random) {
  const uint32_t length = options.length;
  const uint32_t size = length * (2 + options.heralds);
  const auto chance = [&] { return 0.03 * std::exp(-std::uniform_real_distribution(0.0, 3.0)(random)); };
  const auto link = [&](uint32_t chain, uint32_t i, uint32_t later = 0) {
    const uint32_t first = later * size + chain * length;
    return i + 1 == length ? fmt::format("D{}{}", first + i, chain == 1 ? " L0" : "")
                           : fmt::format("D{} D{}", first + i, first + i + 1);
  };
  std::string round;
  std::string onward;
  for (uint32_t d = 0; d < size; d++)
    round += fmt::format("detector({}, {}, 0) D{}\n", d % length, d / length, d);
  for (uint32_t i = 0; i < length; i++) {
    for (uint32_t chain = 0; chain < 2; chain++) {
      round += fmt::format("error({}) {}\n", chance(), link(chain, i));
      if (i == 0) round += fmt::format("error({}) D{}\n", chance(), chain * length);
      onward += fmt::format("error({}) D{} D{}\n", chance(), chain * length + i, size + chain * length + i);
    }
    for (uint32_t h = 0; h < options.heralds; h++)
      round += fmt::format("error({}) {} ^ D{}\n", chance(), link(h % 2, i),
                           options.herald_delay * size + (2 + h) * length + i);
    for (uint32_t b = 0; b < options.backers; b++) {
      onward += fmt::format("error({}) {} ^ {}\n", chance() / options.backers, link(0, i),
                            link(1, (i + b * 3) % length, random() % (options.delay + 1)));
    }
  }
  for (uint32_t i = 0; i < options.dead; i++) {
    const uint32_t check = (i == 0 ? 0 : random()) % (2 * length);
    onward += fmt::format("error(0.5) D{} D{}\n", check, size + check);
    onward +=
        fmt::format("error({}) D{} D{}\n", chance(), check, size + check + (check % length == 0 ? 1 : -1));
  }
  const std::string shift = fmt::format("shift_detectors(0, 0, 1) {}\n", size);
  std::string dem = "repeat 24 {\n" + round + onward + shift + "}\n";
  for (uint32_t last = 0; last <= options.delay; last++) dem += round + shift;
  return dem;
}

using Models = std::vector<KernelModel>;

/// With tables for each instruction set.
Models for_each_set(const Model& model) {
  Models models;
  for (const InstructionSet set : supported_instruction_sets()) models.emplace_back(model, set);
  return models;
}

struct Window {
  Slab slab;
  RoundLists defects;
};

/// Each test keeps one kernel through all of its models, as a unit does.
class KernelTest : public testing::Test {
 protected:
  /// New scratch memory is then all 0x7F, which is the worst for a step that reads a cell that was never set.
  KernelTest() {
    mallopt(M_PERTURB, 0x80);
    kernel.observe(std::bind_front(&Ensemble::observe, &ensemble));
  }
  ~KernelTest() override { mallopt(M_PERTURB, 0); }

  void start_batch(const KernelModel& model, Rule rule) {
    kernel.start_batch(model);
    if (rule == Rule::kMatching) kernel.match_by_costs();
  }

  /// A window's edges, with the last resort if the kernel asks for it.
  std::optional<std::vector<SlabEdge>> decode_alone(const KernelModel& model, Rule rule,
                                                    const Window& window) {
    start_batch(model, rule);
    EXPECT_TRUE(kernel.add_window(window.slab, window.defects));
    if (kernel.run(model.half_passes(rule))) return result_of(model, rule, 0, window.slab);
    stuck++;
    return last_resort(model.model(), window.slab, window.defects);
  }

  std::vector<SlabEdge> edges_of(size_t window, const Slab& slab) {
    RoundLists rounds;
    const Round middle = slab.begin + slab.rounds() / 3;
    kernel.append_edges(window, slab.begin, middle, rounds);
    kernel.append_edges(window, middle, slab.end, rounds);
    return listed(rounds);
  }

  std::vector<SlabEdge> result_of(const KernelModel& model, Rule rule, size_t window, const Slab& slab) {
    return rule == Rule::kEnsemble ? listed(ensemble.refine(model, kernel, window, slab))
                                   : edges_of(window, slab);
  }

  static std::vector<SlabEdge> listed(RoundsView rounds) {
    std::vector<SlabEdge> edges;
    for (uint32_t round = 0; round < rounds.rounds(); round++) {
      for (const EdgeIndex edge : rounds[round]) edges.push_back({round, edge});
    }
    return edges;
  }

  /// Each window alone, and then all in one batch.
  void expect_reference(const Models& models, const std::vector<Window>& windows) {
    const bool takes_ensemble = ++comparisons % ensemble_one_in == 0;
    for (const Rule rule : kRules) {
      if (rule == Rule::kEnsemble && !takes_ensemble) continue;
      std::vector<std::optional<std::vector<SlabEdge>>> expected;
      for (const Window& window : windows) {
        expected.push_back(reference_slab(models[0].model(), rule, window.slab, window.defects));
        (expected.back() ? explained : failed)++;
      }
      for (const KernelModel& model : models) {
        SCOPED_TRACE(fmt::format("{}, {}", rule_name(rule), instruction_set_name(model.instructions())));
        const int stuck_before = stuck;
        for (size_t i = 0; i < windows.size(); i++) {
          ASSERT_TRUE(decode_alone(model, rule, windows[i]) == expected[i])
              << "rounds " << windows[i].slab.begin << " to " << windows[i].slab.end;
        }
        if (windows.size() == 1) continue;
        start_batch(model, rule);
        for (const Window& window : windows) ASSERT_TRUE(kernel.add_window(window.slab, window.defects));
        ASSERT_EQ(kernel.run(model.half_passes(rule)), stuck == stuck_before);
        for (size_t i = 0; i < windows.size() && stuck == stuck_before; i++)
          ASSERT_TRUE(result_of(model, rule, i, windows[i].slab) == expected[i])
              << "window " << i << " of a batch";
      }
    }
  }

  void expect_reference(const Models& models, const Slab& slab, double chance, Random& random) {
    expect_reference(models, {{slab, random_defects(models[0].model(), slab, chance, random)}});
  }

  /// Some windows of sampled shots of any allowed length, and of arbitrary defects.
  void expect_reference_on_shots(const std::string& dem, int shots, Random& random) {
    NoisyModel noisy = compile_noisy_model(dem, "test");
    if (version != kOwnVersion) noisy.model = with_version(noisy.model, version);
    const Models models = for_each_set(noisy.model);
    const Folding& folding = noisy.model.folding();
    const kernel::Tables& tables = models[0].kernel_tables();
    uniform += tables.is_uniform ? 1 : 0;
    packed += tables.is_uniform ? 0 : 1;
    for (int shot = 0; shot < shots && !HasFailure(); shot++) {
      const Round other = folding.slots() + Round{folding.period} * (random() % 20);
      const Round length = noisy.model.allows_length(other) ? other : noisy.model.source_length();
      std::vector<Window> windows(2);
      for (Window& window : windows) {
        window.slab = random_slab(length, random);
        window.slab.sides = Sides::kOpen;
      }
      const RoundLists defects = sample_shot(noisy, length, random).defects;
      windows[0].defects.add_rounds(
          RoundsView(defects).slice(windows[0].slab.begin, windows[0].slab.rounds()));
      const double chances[] = {0.003, 0.03, 0.2, 0.6};
      windows[1].defects = random_defects(noisy.model, windows[1].slab, chances[random() % 4], random);
      expect_reference(models, windows);
    }
  }

  Kernel kernel;
  Ensemble ensemble;
  static constexpr uint32_t kOwnVersion = 0;
  uint32_t version = kModelVersion;  ///< `expect_reference_on_shots` gives it to every model.
  int ensemble_one_in = 1;           ///< Its reference takes up to a hundred times as long as the others.
  int comparisons = 0;
  int explained = 0;
  int failed = 0;
  int stuck = 0;
  int uniform = 0;
  int packed = 0;
};

TEST_F(KernelTest, MatchesTheReferenceOnLatticesWithSeams) {
  ensemble_one_in = 2;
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
  EXPECT_GT(uniform, 10);
}

TEST_F(KernelTest, MatchesTheReferenceWhenNeighboursLieTooFarApartForThreeLoads) {
  Random random(8);
  const Models models =
      for_each_set(compile_model(surface_code_dem({.distance = 33, .rounds = 3, .p_bulk = 0.004}), "test"));
  for (const KernelModel& model : models) {
    const bool is_narrow = model.kernel_tables().load_bytes == kernel::kNarrowLoadBytes;
    EXPECT_EQ(is_narrow, model.instructions() == InstructionSet::kAvx2);
  }
  const Round length = models[0].model().source_length();
  for (const double density : {0.01, 0.06}) expect_reference(models, {length, 0, length}, density, random);
}

TEST_F(KernelTest, MatchesTheReferenceOnRandomGraphs) {
  ensemble_one_in = 31;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    expect_reference_on_shots(random_graph_dem(seed), 6, random);
  }
  EXPECT_GT(explained, 5000);
  EXPECT_GT(failed, 100);
  EXPECT_GT(uniform, 10);
  EXPECT_GT(packed, 20);
}

TEST_F(KernelTest, MatchesTheReferenceWithHeraldsAndWithManyOrDistantBackers) {
  const ChainOptions cases[] = {{.heralds = 1},
                                {.heralds = 5, .delay = 1},
                                {.length = 40, .heralds = 2, .backers = 3, .delay = 4},
                                {.length = 300, .backers = 100, .delay = 1}};
  for (uint64_t seed = 0; const ChainOptions& options : cases) {
    SCOPED_TRACE(seed);
    Random random(seed++);
    expect_reference_on_shots(chains_dem(options, random), options.length < 100 ? 20 : 2, random);
  }
}

TEST_F(KernelTest, MatchesTheReferenceWithHundredsOfEdgesAtADetector) {
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    expect_reference_on_shots(hub_dem(20 + 40 * seed, random), 4, random);
  }
}

TEST_F(KernelTest, MatchesTheReferenceInHalfPassesThatMatch) {
  version = kMatchedVersion;
  ensemble_one_in = 7;
  for (uint64_t seed = 0; seed < 8 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    for (const std::string& dem :
         {hub_dem(20 + 40 * seed, random), surface_code_dem({.p_bulk = 0.01}), toric_code_dem(5, 9, 0.02),
          chains_dem({.heralds = 1, .backers = 2, .delay = 1}, random), random_graph_dem(seed)})
      expect_reference_on_shots(dem, 4, random);
  }
  EXPECT_GT(uniform * packed * stuck, 0);
}

TEST_F(KernelTest, MatchesTheReferenceWithErasedEdgesAndHubsThatPair) {
  version = kErasureVersion;
  ensemble_one_in = 3;
  for (uint32_t seed = 0; seed < 24 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const ChainOptions chains{
        .heralds = 1 + seed % 3, .backers = 2, .delay = seed % 5, .herald_delay = seed % 4};
    for (const std::string& dem :
         {hub_dem(20 + 10 * seed, random, seed % 2 * 30), chains_dem(chains, random), random_graph_dem(seed)})
      expect_reference_on_shots(dem, 4, random);
  }
  EXPECT_GT(uniform * packed * stuck, 0);
}

TEST_F(KernelTest, MatchesTheReferenceWithADeadCheck) {
  const std::string dem = R"(repeat 60 {
    error(0.03) D0 L0
    error(0.03) D0 D1
    error(0.03) D1 D2
    error(0.03) D2
    error(0.03) D0 D3
    error(0.5) D1 D4
    error(0.03) D2 D5
    shift_detectors 3
  })";
  ASSERT_EQ(compile_model(dem, "dead").former()->version(), kRevisedVersion);
  Random random(1);
  expect_reference_on_shots(dem, 40, random);
}

TEST_F(KernelTest, MatchesTheReferenceWithTheBundlesOfDeadChecks) {
  version = kOwnVersion;
  ensemble_one_in = 5;
  for (uint32_t seed = 0; seed < 24 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::string dem =
        chains_dem({.heralds = seed % 2, .backers = 3, .delay = seed % 3, .dead = 1 + seed % 5}, random);
    ASSERT_TRUE(merges_dead_checks(compile_model(dem, "dead")));
    expect_reference_on_shots(dem, 6, random);
  }
}

TEST_F(KernelTest, MatchesTheReferenceWithoutABoundary) {
  ensemble_one_in = 4;
  Random random(1);
  expect_reference_on_shots(toric_code_dem(6, 8, 0.02), 40, random);
  EXPECT_GT(failed, 10);
  EXPECT_GT(explained, 80);
}

TEST_F(KernelTest, MatchesTheReferenceWhenClustersGrowForHundredsOfTicks) {
  Random random(2);
  const Models models = for_each_set(compile_model(repetition_code_dem(60, 40, 0.01), "test"));
  for (int shot = 0; shot < 10; shot++) expect_reference(models, {40, 0, 40}, 0.002, random);
  EXPECT_EQ(stuck, 0);
}

TEST_F(KernelTest, MatchesTheReferenceWhenClustersGrowForThousandsOfTicks) {
  ensemble_one_in = INT_MAX;
  Random random(3);
  constexpr Round kLength = 300;
  for (const std::string& dem : {toric_code_dem(3, kLength, 0.004), toric_code_dem(4, kLength, 0.02)}) {
    const NoisyModel noisy = compile_noisy_model(dem, "test");
    const Models models = for_each_set(noisy.model);
    for (int shot = 0; shot < 12; shot++) {
      // From one to four wrong bits, far apart.
      const RoundLists drawn = sample_shot(noisy, kLength, random).defects;
      RoundLists defects;
      for (Round round = 0; round < kLength; round++) {
        std::vector<DetectorIndex> wrong;
        if (round % 97 == 3 && round / 97 <= Round(shot % 4)) wrong.push_back(random() % 9);
        std::ranges::set_symmetric_difference(drawn[round], wrong, std::back_inserter(defects.items));
        defects.end_round();
      }
      expect_reference(models, {{{kLength, 0, kLength}, defects}});
    }
  }
  EXPECT_GT(failed, 10);
  EXPECT_GT(explained, 10);
  const Models models = for_each_set(compile_model(repetition_code_dem(400, 8, 0.01), "test"));
  for (int shot = 0; shot < 10; shot++) expect_reference(models, {8, 0, 8}, 0.001, random);
}

TEST_F(KernelTest, GrowsOnlyTheEndsOfALongCluster) {
  constexpr Round kLength = 3000;
  const KernelModel model(compile_model(toric_code_dem(5, kLength, 0.005), "toric"));
  RoundLists defects;
  for (Round round = 0; round < kLength; round++, defects.end_round()) {
    if (round == 0 || round == kLength - 1) defects.items.push_back(0);
  }
  size_t most_growing = 0;
  set_interrupter([&](Pause pause) {
    if (pause == Pause::kInLongGrowth) most_growing = std::max(most_growing, kernel.state().growing.size);
  });
  EXPECT_EQ(decode_alone(model, kDefaultRule, {{kLength, 0, kLength}, defects}).value().size(), kLength - 1);
  set_interrupter(nullptr);
  EXPECT_GT(most_growing, 0);
  EXPECT_LT(most_growing, 25 * kLength / 10);
}

TEST_F(KernelTest, MatchesTheReferenceWhenNoTwoDetectorsAreAlike) {
  Random random(5);
  std::string dem;
  constexpr uint32_t kDetectors = 1 << 17;
  for (uint32_t d = 0; d < kDetectors; d++) {
    const auto chance = [&] { return 0.2 * std::exp(-std::uniform_real_distribution(0.0, 6.0)(random)); };
    for (const uint32_t step : {1, 50}) {
      if (d + step < kDetectors) dem += fmt::format("error({:.3}) D{} D{}\n", chance(), d, d + step);
    }
    if (d % 50 == 0) dem += fmt::format("error(0.01) D{}\n", d);
  }
  const Models models = for_each_set(compile_model(dem, "test"));
  EXPECT_EQ(models[0].kernel_tables().stencil_bytes, 4);
  const Round length = models[0].model().source_length();
  expect_reference(models, {length, 0, length}, 0.02, random);
}

TEST_F(KernelTest, MatchesTheReferenceOnDamagedModelsThatStillPassValidation) {
  ensemble_one_in = 11;
  Random random(8);
  int accepted = 0;
  for (int seed = 0; seed < 24 && !HasFailure(); seed++) {
    const std::string dem = seed % 3 == 0   ? surface_code_dem({.distance = 2})
                            : seed % 3 == 1 ? chains_dem({.length = 3, .heralds = 1, .delay = 1}, random)
                                            : random_graph_dem(seed);
    const Blob whole = compile_model(dem, "test").bytes();
    for (int attempt = 0; attempt < 100 && !HasFailure(); attempt++) {
      Bytes bytes(whole.view().begin(), whole.view().end());
      const size_t at = random() % (attempt % 4 == 0 ? 100 : bytes.size());
      bytes[at] += attempt % 2 == 0 ? 1 : -1;
      SCOPED_TRACE(fmt::format("seed {}, byte {}", seed, at));
      std::optional<Model> model;
      try {
        model.emplace(Blob(std::move(bytes)));
      } catch (const Error&) {
        continue;
      }
      if (model->source_length() > 100) continue;
      accepted++;
      expect_reference({KernelModel(*model)}, {model->source_length(), 0, model->source_length()}, 0.1,
                       random);
    }
  }
  EXPECT_GT(accepted, 100);
}

TEST_F(KernelTest, DecodesSeveralShotsAsOneWindow) {
  Random random(6);
  const NoisyModel noisy = compile_noisy_model(surface_code_dem({.p_bulk = 0.01}), "test");
  const Round length = noisy.model.source_length();
  Window shots{{length, 0, 7 * length}};
  std::vector<SlabEdge> expected;
  for (uint32_t first = 0; first < shots.slab.end; first += length) {
    const RoundLists defects = sample_shot(noisy, length, random).defects;
    shots.defects.add_rounds(defects);
    const auto edges = reference_slab(noisy.model, Rule::kAccurate, {length, 0, length}, defects);
    for (const SlabEdge& edge : *edges) expected.push_back({first + edge.round, edge.edge});
  }
  for (const KernelModel& model : for_each_set(noisy.model))
    EXPECT_TRUE(decode_alone(model, Rule::kAccurate, shots) == expected);
}

TEST_F(KernelTest, DecodesAnEndlessShotPastRound2To32) {
  Random random(3);
  const Models models = for_each_set(compile_model(surface_code_dem(), "test"));
  for (const Round begin : {Round{0}, (Round{1} << 32) - 5, (Round{1} << 39) + 1})
    expect_reference(models, {kEndless, begin, begin + 20}, 0.08, random);
}

TEST_F(KernelTest, DecodesOver100000DefectsAndEveryDetectorFiring) {
  ensemble_one_in = INT_MAX;
  Random random(4);
  const Models models = for_each_set(compile_model(surface_code_dem({.distance = 15}), "test"));
  for (const double chance : {1.0, 0.3, 0.02}) expect_reference(models, {kEndless, 7, 307}, chance, random);
  EXPECT_EQ(stuck, 0);
}

TEST_F(KernelTest, RefusesADetectorThatTheModelLacksAndKeepsTheBatch) {
  Random random(7);
  const KernelModel model(compile_model(surface_code_dem(), "test"));
  const Slab slab{kEndless, 3, 9};
  const RoundLists good = random_defects(model.model(), slab, 0.1, random);
  RoundLists bad = good;
  bad.items.push_back(model.model().kind(8, kEndless).detectors);
  bad.starts.back()++;
  kernel.start_batch(model);
  EXPECT_FALSE(kernel.add_window(slab, bad));
  EXPECT_TRUE(kernel.add_window(slab, good));
  ASSERT_TRUE(kernel.run(model.half_passes(kDefaultRule)));
  EXPECT_TRUE(edges_of(0, slab) == reference_slab(model.model(), kDefaultRule, slab, good));
}

TEST_F(KernelTest, RefusesAWindowWithMoreGuidedWeightsThanItCanNumber) {
  Random random(5);
  const KernelModel model(compile_model(surface_code_dem(), "test"));
  const Slab slab{kEndless, 3, 90};
  const Window window{slab, random_defects(model.model(), slab, 0.1, random)};
  size_t needed = 0;
  kernel.observe(
      [&](const HalfPass&, const kernel::State& state) { needed = std::max(needed, state.lowered_count); });
  const auto edges = decode_alone(model, kDefaultRule, window);
  kernel.state().most_lowered = needed - 1;
  EXPECT_THROW(decode_alone(model, kDefaultRule, window), Error);
  kernel.state().most_lowered = needed;
  EXPECT_TRUE(decode_alone(model, kDefaultRule, window) == edges);
}

TEST_F(KernelTest, RefusesAWindowTooLargeToNumber) {
  const KernelModel model(compile_model(surface_code_dem({.distance = 15}), "test"));
  const Slab slab{kEndless, 0, 1 << 20};
  RoundLists defects;
  defects.starts.resize(slab.rounds() + 1);
  EXPECT_FALSE(fits_kernel(model, slab));
  EXPECT_TRUE(fits_kernel(model, {kEndless, 0, kMaxWindowRounds}));
  EXPECT_NO_THROW(check_fits_kernel(model, kMaxShotLength));
  const KernelModel whole(model.model().with_windowing({}));
  EXPECT_NO_THROW(check_fits_kernel(whole, 1000));
  EXPECT_THROW(check_fits_kernel(whole, kMaxShotLength), Error);
  kernel.start_batch(model);
  EXPECT_THROW(kernel.add_window(slab, defects), Error);
}

}  // namespace
}  // namespace seamgrid
