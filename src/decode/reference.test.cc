#include "decode/reference.h"

#include <gtest/gtest.h>

#include "decode/schedule.h"
#include "decode/syndrome_check.h"
#include "model/fixtures.testing.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

/// Decodes a model of one round, and spells the edges as "u:v", with -1 for the boundary.
std::string edges_of(std::string_view dem, const std::vector<DetectorIndex>& fired) {
  const Model model = compile_model(dem, "test");
  EXPECT_EQ(model.source_length(), 1);
  RoundLists defects;
  defects.add_round(fired);
  const auto corrections = reference_shot(model, Rule::kPlain, 1, defects);
  if (!corrections) return "failed";
  std::string text;
  for (const EdgeIndex e : corrections->items) {
    const Edge& edge = model.kind(0, 1).edges[e];
    text +=
        std::to_string(edge.from) + ":" + (edge.far == Far::kBoundary ? "-1" : std::to_string(edge.to)) + " ";
  }
  return text;
}

constexpr std::string_view kSquare =
    "error(0.1) D0 D1\nerror(0.1) D0 D2\nerror(0.1) D1 D3\nerror(0.1) D2 D3\n";

TEST(Reference, AVertexIsEnteredThroughItsFirstFilledEdge) {
  // 1 and 2 are both entered from 0. Of the rest, 1:3 comes before 2:3.
  EXPECT_EQ(edges_of(kSquare, {0, 3}), "0:1 1:3 ");
  // 0 and 3 are both entered from 1, and 0:2 comes before 2:3.
  EXPECT_EQ(edges_of(kSquare, {1, 2}), "0:1 0:2 ");
}

TEST(Reference, DefectsThatChooseEachOtherAreCouples) {
  // 0 and 1 choose each other, and then so do 2 and 3.
  EXPECT_EQ(edges_of(kSquare, {0, 1, 2, 3}), "0:1 2:3 ");
}

TEST(Reference, AClusterWakesACoupleAndMayPartIt) {
  constexpr std::string_view kRow = "error(0.1) D0 D3\nerror(0.2) D0 D1\nerror(0.1) D1 D2\n";
  EXPECT_EQ(edges_of(kRow, {0, 1, 2, 3}), "0:3 1:2 ");
}

TEST(Reference, AbsentEdgesAreTakenOnlyWhenNothingElseExplainsTheDefects) {
  const std::string rare = std::string(kSquare) + "error(1e-300) D0\nerror(1e-200) D3\n";
  EXPECT_EQ(edges_of(rare, {0, 3}), "0:1 1:3 ");
  EXPECT_EQ(edges_of(rare, {0}), "0:1 1:3 3:-1 ");
}

TEST(Reference, TheBoundaryIsOneVertex) {
  EXPECT_EQ(edges_of("error(0.1) D0 D1\nerror(0.1) D0 D2\nerror(0.1) D1\nerror(0.1) D2\n", {0}), "0:1 1:-1 ");
}

TEST(Reference, AnOddComponentWithoutABoundaryFails) { EXPECT_EQ(edges_of(kSquare, {2}), "failed"); }

/// Checks a shot, sealed after `rounds`, whole and segment by segment. Returns its junctions.
int check_shot(const Model& model, Rule rule, Round length, RoundsView defects) {
  const auto corrections = reference_shot(model, rule, length, defects);
  EXPECT_TRUE(corrections);
  if (!corrections) return 0;
  EXPECT_TRUE(SyndromeCheck().cancels(model, length, 0, {}, defects, *corrections));
  RoundLists joined;
  int junctions = -1;
  for (; joined.rounds() < defects.rounds(); junctions++) {
    const Round begin = joined.rounds();
    const Round first = first_needed_round(model.windowing(), {begin, 0, begin});
    const Round end =
        std::min<Round>(segment_at(model.windowing(), length, begin).window.end, defects.rounds());
    const RoundLists segment =
        reference_segment(model, rule, length, begin, first, defects.slice(first, end - first)).value();
    for (size_t r = 0; r < segment.rounds(); r++) joined.add_round(segment[r]);
  }
  EXPECT_EQ(joined, *corrections);
  return junctions;
}

TEST(Reference, CorrectionsCancelAndDependOnlyOnNearbyRounds) {
  int junctions = 0;
  for (uint64_t seed = 0; seed < 400; seed++) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const NoisyModel noisy = compile_noisy_model(
        seed % 4 == 0 ? surface_code_dem({.distance = 3, .p_bulk = 0.02}) : random_graph_dem(seed), "test");
    const Model model = with_short_windows(noisy.model);
    const Round longer = model.source_length() + Round{model.folding().period} * (random() % 50);
    const Round length = model.allows_length(longer) ? longer : model.source_length();
    const RoundLists defects = sample_shot(noisy, length, random).defects;
    // The reference of `ensemble` is slow, so it gets few of the graphs.
    const Rule drawn = std::array{Rule::kPlain, Rule::kCorrelated, Rule::kAccurate}[random() % 3];
    const Rule rule = seed % 40 == 0 ? Rule::kEnsemble : drawn;
    junctions += check_shot(model, rule, length, defects);
    check_shot(model, rule, length, RoundsView(defects).slice(0, 1 + random() % length));
  }
  EXPECT_GT(junctions, 100);
}

TEST(SyndromeCheck, NoticesAnyEdgeMissingOrOutOfRange) {
  std::mt19937_64 random(1);
  const NoisyModel noisy = compile_noisy_model(surface_code_dem(), "test");
  const RoundLists defects = sample_shot(noisy, 30, random).defects;
  const RoundLists right = reference_shot(noisy.model, Rule::kPlain, 30, defects).value();
  ASSERT_GT(right.items.size(), 20);
  SyndromeCheck check;
  for (size_t i = 0; i < right.items.size(); i++) {
    RoundLists wrong = right;
    wrong.items[i] = 1 << 30;
    EXPECT_FALSE(check.cancels(noisy.model, 30, 0, {}, defects, wrong));
    wrong.items.erase(wrong.items.begin() + i);
    for (uint32_t& start : wrong.starts) start -= start > i;
    EXPECT_FALSE(check.cancels(noisy.model, 30, 0, {}, defects, wrong));
    EXPECT_TRUE(check.cancels(noisy.model, 30, 0, {}, defects, right));
  }
}

}  // namespace
}  // namespace seamgrid
