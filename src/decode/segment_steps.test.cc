#include "decode/segment_steps.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "decode/reference.h"
#include "decode/syndrome_check.h"
#include "model/fixtures.testing.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

using Random = std::mt19937_64;

/// `detectors` are numbered over the shot. Those past its end fall in its last round.
RoundLists split_shot(const Model& model, const std::vector<uint32_t>& detectors) {
  const Round length = model.source_length();
  RoundLists shot;
  for (Round round = 0; round < length; round++, shot.end_round()) {
    const uint64_t first = model.first_detector(round, length);
    for (const uint32_t detector : detectors) {
      if (detector >= first && (round + 1 == length || detector < model.first_detector(round + 1, length)))
        shot.items.push_back(detector - first);
    }
  }
  return shot;
}

/// A shot with several junctions.
class SegmentStepsTest : public testing::Test {
 protected:
  static constexpr Round kLength = 60;

  SegmentInput segment_from(Round begin) const {
    const Segment segment = segment_at(model.model().windowing(), kLength, begin);
    return {segment, RoundsView(defects).slice(segment.window.begin, segment.window.rounds())};
  }

  Random random{1};
  NoisyModel noisy = compile_noisy_model(surface_code_dem({.p_bulk = 0.01}), "test");
  KernelModel model{with_short_windows(noisy.model)};
  RoundLists defects = sample_shot(noisy, kLength, random).defects;
  RoundLists right = reference_shot(model.model(), kDefaultRule, kLength, defects).value();
  SegmentSteps steps;
};

TEST_F(SegmentStepsTest, TheHashNoticesAnyEdgeMissingMovedOrOutOfRange) {
  ASSERT_GT(right.items.size(), 100);
  SyndromeCheck check;
  for (const InstructionSet set : supported_instruction_sets()) {
    const KernelModel its_model(model.model(), set);
    const auto cancels = [&](const RoundLists& edges) {
      // The middle of the shot has edges carried in and out.
      const RoundsView all = edges;
      const auto part = [&](Round first, Round count) {
        return check.cancels(its_model, kLength, first,
                             first == 0 ? std::span<const EdgeIndex>() : all[first - 1],
                             RoundsView(defects).slice(first, count), all.slice(first, count));
      };
      const bool whole = part(0, kLength);
      EXPECT_EQ(whole, part(0, 20) && part(20, 1) && part(21, kLength - 21));
      return whole;
    };
    EXPECT_TRUE(cancels(right));
    for (size_t i = 0; i < right.items.size(); i++) {
      RoundLists wrong = right;
      wrong.items.erase(wrong.items.begin() + i);
      for (uint32_t& start : wrong.starts) start -= start > i ? 1 : 0;
      EXPECT_FALSE(cancels(wrong));
    }
    for (size_t round = 1; round < kLength; round++) {
      if (right[round - 1].empty()) continue;
      RoundLists wrong = right;
      wrong.starts[round]--;
      EXPECT_FALSE(cancels(wrong));
      wrong = right;
      wrong.items[wrong.starts[round] - 1] = 1 << 30;
      EXPECT_FALSE(cancels(wrong));
    }
  }
}

TEST_F(SegmentStepsTest, StopsRatherThanGiveEdgesThatLeaveADefect) {
  const SegmentInput input = segment_from(0);
  std::vector<SlabEdge> edges =
      reference_slab(model.model(), kDefaultRule, input.segment.window, input.window_defects).value();
  edges.erase(edges.begin());
  ListedEdges wrong(input.segment.window, edges);
  Corrections out;
  EXPECT_DEATH(steps.finish(model, input.segment, 0, input.own_defects(), wrong, out), "cancels");
}

TEST_F(SegmentStepsTest, ASegmentFinishedRoundByRoundWithItsJunctionLastHasTheSameEdges) {
  const SegmentInput input = segment_from(segment_from(0).segment.end);
  const Segment& segment = input.segment;
  ListedEdges edges(
      segment.window,
      reference_slab(model.model(), kDefaultRule, segment.window, input.window_defects).value());
  Corrections core;
  for (Round round = segment.begin; round < segment.end; round++)
    ASSERT_TRUE(steps.finish(model, segment, round, RoundsView(defects).slice(round, 1), edges, core));
  ASSERT_TRUE(core.open);
  core.open->carried_in =
      carried_edges(model.model().kind(segment.begin - 1, kLength), right[segment.begin - 1]);
  RoundLists all;
  ASSERT_TRUE(steps.close(model, *core.open, all));
  all.add_rounds(core.rounds);
  RoundLists expected;
  expected.add_rounds(RoundsView(right).slice(segment.begin, segment.end - segment.begin));
  EXPECT_TRUE(all == expected);
}

TEST(SegmentSteps, InOneBatchOnlyTheStuckShotGetsTheLastResortAndOnlyTheBadOnesFail) {
  // D2 and D3 reach the boundary only by an edge that is absent, and D4 not at all.
  const KernelModel model(compile_model(
      "error(0.1) D0\nerror(0.1) D0 D1\nerror(0.1) D2 D3\nerror(1e-300) D3\nerror(0.1) D4 D5\n", "test"));
  const Round length = model.model().source_length();
  std::vector<RoundLists> shots;
  for (const std::vector<uint32_t>& detectors : {std::vector{1U}, {2}, {0, 1}, {4}, {6}, {2, 3}})
    shots.push_back(split_shot(model.model(), detectors));
  std::vector<SegmentInput> segments;
  segments.reserve(shots.size());
  for (const RoundLists& shot : shots) segments.push_back({{0, length, {length, 0, length}}, shot});
  Corrections out;
  std::vector<bool> corrected;
  SegmentSteps().decode(model, kDefaultRule, segments, out,
                        [&](size_t, bool is_corrected) { corrected.push_back(is_corrected); });
  EXPECT_EQ(corrected, std::vector<bool>({true, true, true, false, false, true}));
  RoundLists expected;
  for (const size_t shot : {0, 1, 2, 5})
    expected.add_rounds(reference_shot(model.model(), kDefaultRule, length, shots[shot]).value());
  EXPECT_TRUE(out.rounds == expected);
}

TEST(SegmentSteps, ChecksRoundsThatAreTooWideForTheHash) {
  constexpr uint32_t kDetectors = 40'000;
  std::string dem = "error(0.01) D0\n";
  for (uint32_t d = 0; d < kDetectors; d++) {
    dem += fmt::format("detector({}, 0) D{}\n", d, d);
    if (d != 0) dem += fmt::format("error(0.01) D{} D{}\n", d - 1, d);
  }
  dem += fmt::format("error(0.01) D0 D{}\n", kDetectors - 1);
  const KernelModel model(compile_model(dem, "test"));
  ASSERT_TRUE(model.check_tables().empty());
  const Round length = model.model().source_length();
  RoundLists defects;
  for (Round round = 0; round < length; round++)
    defects.add_round(round == 0 ? std::vector<uint32_t>{0} : std::vector<uint32_t>());
  RoundLists edges = reference_shot(model.model(), kDefaultRule, length, defects).value();
  SyndromeCheck check;
  EXPECT_TRUE(check.cancels(model, length, 0, {}, defects, edges));
  edges.items[0]++;
  EXPECT_FALSE(check.cancels(model, length, 0, {}, defects, edges));
}

}  // namespace
}  // namespace seamgrid
