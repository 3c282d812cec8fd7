// All protocols against the reference, on the simulator. Set SEAMGRID_GRID_WINDOWS to the windows that each
// random test should draw, and SEAMGRID_GRID_SEED to draw others.

#include "grid/window_part.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <set>

#include "base/disjoint_sets.h"
#include "decode/kernel.h"
#include "decode/kernel/state.h"
#include "decode/kernel/tables.h"
#include "decode/reference.h"
#include "grid/columns.h"
#include "grid/settle_alone/box.h"
#include "grid/settle_alone/window_rows.h"
#include "grid/simulator.testing.h"
#include "model/fixtures.testing.h"
#include "model/revised.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

uint64_t setting(const char* name, uint64_t fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : fallback;
}

/// Two dense random graphs in each of many rounds. It may have hubs, heralds, and backers some rounds away.
std::string dense_rounds_dem(std::mt19937_64& random, uint32_t more_heralds = 0) {
  const uint32_t width = 6 + random() % 20;
  const uint32_t heralds = (random() % 3 == 0 ? 3 : 0) + more_heralds;
  const uint32_t size = 2 * width + heralds;
  const uint32_t reach = 1 + random() % 4;
  const bool has_hubs = random() % 2 == 0;
  const bool is_tangled = random() % 3 == 0;
  const auto chance = [&] { return 0.12 * std::exp(-std::uniform_real_distribution(0.0, 3.0)(random)); };
  std::array<std::vector<std::pair<uint32_t, uint32_t>>, 2> edges;
  const auto piece = [&](uint32_t part, uint32_t round, size_t index) {
    const auto [a, b] = edges[part][index % edges[part].size()];
    return fmt::format("D{} D{}", round * size + a, round * size + b);
  };
  std::string body;
  for (uint32_t d = 0; d < size; d++)
    body += fmt::format("detector({}, {}, 0) D{}\n", d % width, d / width % 2, d);
  for (const uint32_t part : {0, 1}) {
    for (uint32_t i = 0; i < 3 * width; i++) {
      const uint32_t a = part * width + (has_hubs && i % 3 == 0 ? 0 : random() % width);
      const uint32_t b = part * width + random() % width + (random() % 2 == 0 ? size : 0);
      if (a == b) continue;
      edges[part].emplace_back(a, b);
      body += fmt::format("error({}) {}\n", chance(), piece(part, 0, edges[part].size() - 1));
    }
    body += fmt::format("error({}) D{}{}\n", chance(), part * width + 1, part == 1 ? " L0" : "");
  }
  for (uint32_t i = 0; i < width; i++) {
    body += fmt::format("error({}) {} ^ {}\n", chance() / 2, piece(is_tangled && i % 2 == 0, 0, random()),
                        piece(1, random() % (reach + 1), random()));
  }
  for (uint32_t herald = 2 * width; herald < size; herald++)
    body +=
        fmt::format("error(0.1) D{} ^ {}\n", herald, piece(random() % 2, random() % (reach + 1), random()));
  std::string dem = fmt::format("repeat 40 {{\n{}shift_detectors(0, 0, 1) {}\n}}\n", body, size);
  for (uint32_t d = 0; d < (reach + 2) * size; d++)
    dem += fmt::format("detector({}, 0, {}) D{}\n", d % size % width, d / size, d);
  return dem;
}

/// How often the cases that matter came up.
struct Coverage {
  uint64_t windows = 0;
  uint64_t failures = 0;
  uint64_t sealed = 0;
  uint64_t empty_boxes = 0;
  uint64_t skipped_boxes = 0;  ///< Layouts with an edge between columns that are not side by side.
  uint64_t cut_edges = 0;      ///< In corrections.
  uint64_t overtaken = 0;
  uint64_t guidance_mattered = 0;
  uint64_t regrown = 0;
  uint64_t transcripts_held = 0;
  uint64_t transcripts_refuted = 0;
};

class GridTest : public testing::Test {
 protected:
  void use_model(const std::string& dem, bool takes_erasure_version = false) {
    noisy_.emplace(compile_noisy_model(dem, "test"));
    // No grid matches, but stored streams still bring such graphs.
    while (noisy_->model.is_matched() || noisy_->model.version() == kErasureVersion)
      noisy_->model = Model(*noisy_->model.former());
    if (takes_erasure_version) noisy_->model = under_erasure_version(noisy_->model);
    model_.emplace(noisy_->model);
  }

  uint32_t draw(uint32_t low, uint32_t high) { return low + random_() % (high - low + 1); }

  /// Returns what settle-alone cost under the last rule.
  GridCounts check(const BoxLayout& layout, const Slab& slab, RoundsView defects) {
    GridCounts counts;
    std::map<Rule, std::optional<std::vector<SlabEdge>>> expected;
    for (const Rule rule : kRules) {
      if (!suits_grids(rule)) continue;
      expected[rule] = reference_slab(model_->model(), rule, slab, defects);
      if (expected[rule] && is_stuck(rule, slab, defects)) expected[rule].reset();
      const auto run = [&](const GridShape& shape, GridProtocol protocol) {
        Bytes speeds(delays_() % 2 * shape.units());
        for (uint8_t& speed : speeds) speed = 1 + delays_() % 255;
        const SimulatedWindow got = simulate_window(
            {{shape, protocol, slab, rule, speeds}, &*model_, &layout, Effort::kUnbounded}, defects, delays_);
        EXPECT_TRUE(got.edges == expected[rule])
            << "window " << seen_.windows << " on " << to_string(shape) << ", " << rule_name(rule) << ", "
            << protocol_name(protocol);
        seen_.overtaken += got.overtaken;
        return got.counts;
      };
      run({1, 1, layout.shape().t}, GridProtocol::kChain);
      run({2, 1, std::min(layout.shape().units(), 256U)}, GridProtocol::kChain);
      check_legs({{{1, 1, layout.shape().t}, GridProtocol::kChain, slab, rule}, &*model_}, defects,
                 expected[rule]);
      counts = run(layout.shape(), GridProtocol::kSettleAlone);
    }
    seen_.windows++;
    seen_.failures += !expected[Rule::kPlain];
    seen_.guidance_mattered += expected[Rule::kPlain] != expected[Rule::kCorrelated];
    seen_.regrown += counts.exchanges > 4 * model_->half_passes(Rule::kAccurate).size();
    if (expected[Rule::kPlain]) note_geometry(layout, slab, *expected[Rule::kPlain]);
    return counts;
  }

  void check_legs(const GridWindow& window, RoundsView defects,
                  const std::optional<std::vector<SlabEdge>>& expected) {
    const SimulatedWindow got = simulate_legs(window, defects, delays_);
    EXPECT_TRUE(got.edges == expected)
        << "window " << seen_.windows << " in legs, " << rule_name(window.rule);
    seen_.transcripts_held += got.transcripts_held;
    seen_.transcripts_refuted += got.transcripts_refuted;
  }

  /// A grid leaves such a window to one unit's last resort.
  bool is_stuck(Rule rule, const Slab& slab, RoundsView defects) {
    kernel_.start_batch(*model_);
    EXPECT_TRUE(kernel_.add_window(slab, defects));
    return !kernel_.run(model_->half_passes(rule));
  }

  /// The most units that own defects of one cluster. The boundary joins none.
  size_t most_units_of_a_cluster(const BoxLayout& layout, const Slab& slab, RoundsView defects) {
    const GridWindow window{{.shape = layout.shape(), .slab = slab}, &*model_, &layout};
    const Box box(window, 0);
    size_t most = 0;
    kernel_.observe([&](const HalfPass& pass, const kernel::State& state) {
      const WindowRows rows(state, box.graph());
      DisjointSets clusters(state.owners.size);
      for (size_t fill = 0; fill < state.fills.size; fill++) {
        if (state.fills.other_owner[fill] != 0)
          clusters.join(state.fills.owner[fill], state.fills.other_owner[fill]);
      }
      const uint32_t* const positions = state.part->defects.position.data();
      const std::span fired(positions, state.part->defects.size);
      std::map<uint32_t, std::set<BoxIndex>> units;
      for (size_t row = 1; row < state.awake.size; row++) {
        if (!std::ranges::binary_search(fired, state.awake.position[row])) continue;
        std::set<BoxIndex>& its = units[clusters.root(state.awake.label[row] / 16)];
        its.insert(box.owner(rows.vertex_at(pass.part, state.awake.position[row])));
        most = std::max(most, its.size());
      }
    });
    EXPECT_FALSE(is_stuck(Rule::kPlain, slab, defects));
    kernel_.observe(nullptr);
    return most;
  }

  void note_geometry(const BoxLayout& layout, const Slab& slab, const std::vector<SlabEdge>& edges) {
    const auto column = [&](Round round, DetectorIndex detector) -> int {
      return layout.columns().of(
          layout.adjacency().site(model_->model().kind_index(round, slab.shot_length), detector));
    };
    for (const SlabEdge& found : edges) {
      const Round round = slab.begin + found.round;
      const Edge& edge = model_->model().kind(round, slab.shot_length).edges[found.edge];
      if (edge.far == Far::kBoundary) continue;
      const int a = column(round, edge.from);
      const int b = column(round + (edge.far == Far::kNextRound), edge.to);
      const int width = layout.shape().x;
      seen_.cut_edges += a != b;
      seen_.skipped_boxes += std::abs(a % width - b % width) > 1;
    }
    seen_.empty_boxes += layout.own_rounds(layout.shape().units() - 1, slab).size() == 0;
  }

  /// Checks some windows of the model, with random ends, on one random grid.
  void check_random_windows(uint32_t count) {
    const GridShape shape{draw(1, 5), draw(1, 3), draw(1, 5)};
    const Cuts cuts = draw(0, 1) == 0 ? Cuts::kEven : Cuts::kBalanced;
    const BoxLayout layout(model_->model(), shape, cuts);
    for (uint32_t i = 0; i < count; i++) {
      Round length = model_->model().source_length() + draw(0, 40);
      if (!model_->model().allows_length(length)) length = model_->model().source_length();
      RoundLists defects = sample_shot(*noisy_, length, random_).defects;
      if (draw(0, 5) == 0) toggle_first_detector(defects, length);
      Slab slab{length, 0, length};
      if (draw(0, 1) == 0) slab.begin = draw(0, length / 2 - (length > 1));
      if (draw(0, 2) == 0) slab.end = draw(slab.begin + 1, length);
      seen_.sealed += slab.end < length;
      check(layout, slab, RoundsView(defects).slice(slab.begin, slab.rounds()));
    }
  }

  /// No error explains this, if that detector has no way to the boundary.
  void toggle_first_detector(RoundLists& defects, Round length) {
    if (model_->model().kind(0, length).detectors == 0) return;
    const bool fired = !defects[0].empty() && defects[0][0] == 0;
    fired ? defects.items.erase(defects.items.begin()) : defects.items.insert(defects.items.begin(), 0);
    for (size_t round = 1; round < defects.starts.size(); round++) defects.starts[round] += fired ? -1 : 1;
  }

  bool wants_more(uint64_t windows) const {
    return seen_.windows < setting("SEAMGRID_GRID_WINDOWS", windows) && !HasFailure();
  }

  std::mt19937_64 random_{setting("SEAMGRID_GRID_SEED", 1)};
  std::mt19937_64 delays_{
      random_()};  ///< Apart, so that a change to a protocol leaves the cases as they are.
  std::optional<NoisyModel> noisy_;
  std::optional<KernelModel> model_;
  Kernel kernel_;
  Coverage seen_;
};

TEST_F(GridTest, RandomSurfaceCodesGiveTheReferencesEdges) {
  while (wants_more(120)) {
    use_model(surface_code_dem({.distance = draw(2, 12),
                                .rounds = draw(1, 20),
                                .p_bulk = 0.001 * draw(1, 12),
                                .p_seam = 0.02 * draw(0, 10),
                                .spelling = draw(0, 3) == 0 ? Spelling::kBare : Spelling::kLooped}));
    check_random_windows(6);
  }
  EXPECT_GT(seen_.cut_edges, 0);
  EXPECT_GT(seen_.sealed, 0);
  EXPECT_GT(seen_.empty_boxes, 0);
  EXPECT_GT(seen_.overtaken, 0);
  EXPECT_GT(seen_.guidance_mattered, 0);
  EXPECT_GT(seen_.regrown, 0);
}

TEST_F(GridTest, RandomIrregularGraphsGiveTheReferencesEdges) {
  while (wants_more(300)) {
    use_model(random_graph_dem(random_()));
    check_random_windows(4);
  }
  EXPECT_GT(seen_.skipped_boxes, 0);
  EXPECT_GT(seen_.failures, 0);
  EXPECT_GT(seen_.guidance_mattered, 0);
}

TEST_F(GridTest, RandomGraphsWithHubsHeraldsAndDistantBackersGiveTheReferencesEdges) {
  std::array<bool, 4> seen{};
  while (wants_more(48)) {
    use_model(dense_rounds_dem(random_));
    check_random_windows(3);
    seen[0] |= model_->kernel_tables().has_hubs;
    seen[1] |= model_->kernel_tables().has_heralds;
    seen[2] |= model_->model().backer_reach() > 2;
    seen[3] |= model_->model().parts().tangled != 0;
  }
  EXPECT_EQ(seen, (std::array{true, true, true, true}));
  EXPECT_LT(seen_.failures, seen_.windows / 2);
  EXPECT_GT(seen_.transcripts_held, 0);
}

TEST_F(GridTest, HubsThatPairAndErasedEdgesGiveTheReferencesEdges) {
  std::array<bool, 3> seen{};
  while (wants_more(60)) {
    use_model(dense_rounds_dem(random_, 8 * draw(0, 3)), /*takes_erasure_version=*/true);
    check_random_windows(3);
    seen[0] |= model_->kernel_tables().hubs_pair && model_->kernel_tables().has_erasures;
    seen[1] |= model_->kernel_tables().hubs_pair && !model_->kernel_tables().has_erasures;
    seen[2] |= model_->kernel_tables().has_erasures && model_->model().backer_reach() > 2;
  }
  EXPECT_EQ(seen, (std::array{true, true, true}));
  EXPECT_LT(seen_.failures, seen_.windows / 2);
  EXPECT_GT(seen_.transcripts_held, 0);
}

TEST_F(GridTest, RandomToricAndRepetitionCodesGiveTheReferencesEdges) {
  while (wants_more(120)) {
    const double p = 0.005 * draw(1, 12);
    use_model(draw(0, 1) == 0 ? toric_code_dem(draw(3, 10), draw(1, 12), p)
                              : repetition_code_dem(draw(2, 60), draw(1, 30), p));
    check_random_windows(4);
  }
  EXPECT_GT(seen_.skipped_boxes, 0);
  EXPECT_GT(seen_.failures, 0);
}

// Some orders of a stride's edges matter only once in tens of thousands of cuts. The kernel, which is tested
// against the reference, is quick enough for that many.
TEST_F(GridTest, ManyDenseCutsGiveTheKernelsEdges) {
  constexpr Round kRounds = 120;
  use_model(surface_code_dem({.distance = 15, .rounds = 20, .p_bulk = 0.008, .p_seam = 0.15}));
  const Slab slab{kRounds, 0, kRounds};
  for (; wants_more(200); seen_.windows++) {
    const RoundLists defects = sample_shot(*noisy_, kRounds, random_).defects;
    ASSERT_FALSE(is_stuck(Rule::kCorrelated, slab, defects));
    RoundLists rounds;
    kernel_.append_edges(0, 0, kRounds, rounds);
    std::vector<SlabEdge> expected;
    for (uint32_t round = 0; round < kRounds; round++) {
      for (const EdgeIndex edge : rounds[round]) expected.push_back({round, edge});
    }
    const GridWindow window{{{1, 1, 40}, GridProtocol::kChain, slab, Rule::kCorrelated}, &*model_};
    EXPECT_TRUE(simulate_window(window, defects, delays_).edges == expected) << "window " << seen_.windows;
    if (seen_.windows % 4 != 0) continue;
    check_legs(
        {{{1, 1, 1 + static_cast<uint32_t>(delays_() % 3)}, GridProtocol::kChain, slab, Rule::kCorrelated},
         &*model_},
        defects, expected);
  }
  EXPECT_GT(seen_.transcripts_held, 0);
  EXPECT_GT(seen_.transcripts_refuted, 0);
}

TEST_F(GridTest, ThickSlicesGiveTheReferencesEdges) {
  const auto check_long_window = [&](Round rounds, uint32_t slices) {
    const Round length = model_->model().source_length() + rounds;
    const RoundLists shot = sample_shot(*noisy_, length, random_).defects;
    const Slab slab{length, draw(0, 3), length - draw(0, 3)};
    const RoundsView defects = RoundsView(shot).slice(slab.begin, slab.rounds());
    if (is_stuck(Rule::kAccurate, slab, defects)) return;
    const GridWindow window{{{1, 1, slices}, GridProtocol::kChain, slab, Rule::kAccurate}, &*model_};
    EXPECT_TRUE(simulate_window(window, defects, delays_).edges ==
                reference_slab(model_->model(), Rule::kAccurate, slab, defects))
        << "window " << seen_.windows;
    seen_.windows++;
  };
  // Each slice starts with nearly as many owners as short labels can name, and some pass that as they grow.
  use_model(surface_code_dem({.distance = 15, .rounds = 20, .p_bulk = 0.008, .p_seam = 0.15}));
  const RoundLists probe = sample_shot(*noisy_, 1000, random_).defects;
  ASSERT_FALSE(is_stuck(Rule::kAccurate, {1000, 0, 1000}, probe));
  check_long_window(4 * 1000 * 4060 / kernel_.state().owners.size - 20, 4);
  for (int i = 0; i < 8; i++) {
    use_model(dense_rounds_dem(random_));
    check_long_window(720, draw(2, 3));
  }
  EXPECT_GT(seen_.windows, 4);
}

TEST_F(GridTest, ClustersOnACutSeamSpanTwentyUnits) {
  use_model(surface_code_dem({.distance = 12, .rounds = 24, .p_bulk = 0.008, .p_seam = 0.3}));
  const BoxLayout layout(model_->model(), {4, 4, 6}, Cuts::kEven);
  const Slab slab{24, 0, 24};
  size_t widest = 0;
  for (int i = 0; i < 4; i++) {
    const RoundLists defects = sample_shot(*noisy_, slab.end, random_).defects;
    check(layout, slab, defects);
    widest = std::max(widest, most_units_of_a_cluster(layout, slab, defects));
  }
  EXPECT_GE(widest, 20);
  EXPECT_GT(seen_.regrown, 0);
}

TEST_F(GridTest, LeavesToOneUnitAWindowThatIsTooLargeForTheKernel) {
  use_model(surface_code_dem());
  EXPECT_TRUE(fits_grid(*model_, {kEndless, 0, 1000}));
  EXPECT_FALSE(fits_grid(*model_, {kEndless, 0, 1 << 23}));
}

TEST_F(GridTest, ADefectThatGrowsThroughTimeCrossesTheChain) {
  use_model("error(0.01) D0\nrepeat 200 {\nerror(0.1) D0 D1\nshift_detectors 1\n}\nerror(0.01) D0 L0");
  const Round length = model_->model().source_length();
  ASSERT_GT(length, 100);
  RoundLists defects;
  for (Round round = 0; round < length; round++)
    round == length / 2 - 9 ? defects.add_round(std::vector<DetectorIndex>{0}) : defects.end_round();
  check(BoxLayout(model_->model(), {1, 1, 19}), {length, 0, length}, defects);
  EXPECT_EQ(seen_.failures, 0);
}

TEST_F(GridTest, ADefectThatGrowsPastEveryTickLimitCrossesTheGrid) {
  use_model(repetition_code_dem(80, 2, 0.001));
  RoundLists defects;
  defects.add_round(std::vector<DetectorIndex>{35});
  defects.end_round();
  const auto counts = check(BoxLayout(model_->model(), {8, 1, 1}), {2, 0, 2}, defects);
  EXPECT_GE(seen_.cut_edges, 3);
  EXPECT_GT(counts.exchanges, 0);
}

TEST_F(GridTest, BoundedEffortGivesUpOnlyWhenClustersPercolate) {
  for (const double p_bulk : {0.001, 0.03}) {
    use_model(surface_code_dem({.distance = 24, .rounds = 40, .p_bulk = p_bulk, .p_seam = p_bulk}));
    const BoxLayout layout(model_->model(), {4, 2, 2});
    const RoundLists defects = sample_shot(*noisy_, 40, random_).defects;
    const SimulatedWindow got = simulate_window(
        {{.shape = layout.shape(), .slab = {40, 0, 40}}, &*model_, &layout}, defects, delays_);
    EXPECT_EQ(got.edges.has_value(), p_bulk < 0.01);
  }
}

TEST_F(GridTest, ALoopThatAllowsOnlyOneLengthStillJoinsItsRounds) {
  use_model(R"(
    repeat 30 {
      detector(0, 0, 0) D0
      detector(1, 0, 0) D1
      error(0.6) L0
      error(0.01) D0
      error(0.01) D1
      error(0.2) D0 D3
      shift_detectors(0, 0, 1) 2
    }
    detector(0, 0, 0) D0
    detector(1, 0, 0) D1
  )");
  const Round length = model_->model().source_length();
  ASSERT_TRUE(model_->model().folding().period != 0 && !model_->model().allows_length(length + 2));
  check(BoxLayout(model_->model(), {2, 1, 1}, Cuts::kEven), {length, 0, length},
        sample_shot(*noisy_, length, random_).defects);
  EXPECT_GT(seen_.cut_edges, 0);
}

TEST_F(GridTest, AWindowWithoutDefectsHasNoEdges) {
  use_model(surface_code_dem());
  RoundLists defects;
  while (defects.rounds() < 12) defects.end_round();
  check(BoxLayout(model_->model(), {3, 2, 2}), {12, 0, 12}, defects);
  EXPECT_EQ(seen_.failures, 0);
}

TEST_F(GridTest, TheLargestGridWorks) {
  use_model(surface_code_dem({.distance = 9, .rounds = 16, .p_bulk = 0.006}));
  check(BoxLayout(model_->model(), {8, 8, 8}), {16, 0, 16}, sample_shot(*noisy_, 16, random_).defects);
  EXPECT_GT(seen_.cut_edges, 0);
}

}  // namespace
}  // namespace seamgrid
