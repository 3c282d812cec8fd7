#include "decode/junction.h"

#include <gtest/gtest.h>

#include <random>

#include "decode/reference/junction.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

void toggle(std::set<uint32_t>& set, uint32_t item) {
  if (!set.insert(item).second) set.erase(item);
}

std::set<EdgeIndex> closed(const Model& model, Round round, const std::set<DetectorIndex>& defects) {
  std::vector<EdgeIndex> toggles;
  close_junction(model, build_junction_tables(model), model.source_length(), round,
                 std::vector(defects.begin(), defects.end()), toggles);
  std::set<EdgeIndex> edges;
  for (const EdgeIndex edge : toggles) toggle(edges, edge);
  return edges;
}

std::set<DetectorIndex> flipped_by(const RoundKind& kind, const std::set<EdgeIndex>& edges) {
  std::set<DetectorIndex> flipped;
  for (const EdgeIndex e : edges) {
    EXPECT_NE(kind.edges[e].far, Far::kNextRound);
    toggle(flipped, kind.edges[e].from);
    if (kind.edges[e].far == Far::kSameRound) toggle(flipped, kind.edges[e].to);
  }
  return flipped;
}

TEST(Junction, CancelsAnyDefectsWithTheReferencesEdges) {
  int tried = 0;
  for (uint32_t seed = 0; seed < 600; seed++) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint32_t distance = seed % 200 == 0 ? 23 : 3 + seed % 7;
    const Model model = with_short_windows(compile_model(
        seed % 10 == 0 ? surface_code_dem({.distance = distance}) : random_graph_dem(seed), "test"));
    if (model.windowing().core == 0 || model.source_length() < 4) continue;
    const RoundKind& kind = model.kind(2, model.source_length());
    std::set<DetectorIndex> defects;
    const uint64_t one_in = distance == 23 ? 2 : 1 + random() % 12;
    for (DetectorIndex detector = 0; detector < kind.detectors; detector++) {
      if (random() % one_in == 0) defects.insert(detector);
    }
    const std::set<EdgeIndex> edges = closed(model, 2, defects);
    EXPECT_EQ(flipped_by(kind, edges), defects);
    EXPECT_EQ(edges, reference::junction_edges(kind, defects));
    tried++;
  }
  EXPECT_GT(tried, 100);
}

TEST(Junction, CorrectsFewerErrorsThanHalfTheDistance) {
  constexpr uint32_t kDistance = 9;
  const Model model = with_short_windows(compile_model(repetition_code_dem(kDistance, 12, 0.01), "test"));
  const RoundKind& kind = model.kind(5, model.source_length());
  std::vector<EdgeIndex> in_round;
  for (EdgeIndex e = 0; e < kind.edges.size(); e++) {
    if (kind.edges[e].far != Far::kNextRound) in_round.push_back(e);
  }
  ASSERT_EQ(in_round.size(), kDistance);
  for (uint32_t bits = 0; bits < 1U << kDistance; bits++) {
    std::set<EdgeIndex> errors;
    for (uint32_t i = 0; i < kDistance; i++) {
      if ((bits >> i & 1) != 0) errors.insert(in_round[i]);
    }
    if (errors.size() > kDistance / 2) continue;
    EXPECT_EQ(closed(model, 5, flipped_by(kind, errors)), errors);
  }
}

}  // namespace
}  // namespace seamgrid
