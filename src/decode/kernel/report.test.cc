#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "decode/kernel.h"
#include "decode/reference.h"
#include "decode/slabs.testing.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

/// A seeded run of `Kernel::grow`.
struct Trial {
  explicit Trial(uint64_t seed)
      : random(seed),
        model(compile_model(seed % 2 == 0 ? surface_code_dem({.distance = 6}) : random_graph_dem(seed),
                            "test")),
        slab(random_slab(model.model().source_length(), random)),
        defects(random_defects(model.model(), slab, seed % 3 == 0 ? 0.02 : 0.1, random)) {
    for (uint32_t round = 0; round < defects.rounds(); round++) {
      for (const DetectorIndex detector : defects[round]) vertices.push_back({round, detector});
    }
  }

  bool grow(Kernel& kernel, const GrowLimits& limits = {}) {
    return kernel.grow(model, slab, defects, {}, edges, growth, limits);
  }
  uint32_t kind_index(uint32_t round) const {
    return model.model().kind_index(slab.begin + round, slab.shot_length);
  }

  /// The reported reaches must explain the reported vertices and clusters.
  void expect_consistent_growth() const {
    std::map<SlabVertex, std::pair<uint32_t, uint32_t>> owner_and_reach;
    for (uint32_t d = 0; d < vertices.size(); d++) owner_and_reach[vertices[d]] = {d, growth.reach[d]};
    for (const auto& [vertex, owner, reach] : growth.reached) {
      ASSERT_TRUE(owner_and_reach.try_emplace(vertex, owner, reach).second);
    }
    std::vector<uint32_t> cluster(vertices.size());
    std::iota(cluster.begin(), cluster.end(), 0);
    for (uint32_t round = 0; round < slab.rounds(); round++) {
      for (const Edge& edge : model.model().kinds()[kind_index(round)].edges) {
        const uint32_t far_round = round + (edge.far == Far::kNextRound ? 1 : 0);
        if (edge.far == Far::kBoundary || edge.weight == 0 || far_round == slab.rounds()) continue;
        const auto none = owner_and_reach.end();
        const auto a = owner_and_reach.find({round, edge.from});
        const auto b = owner_and_reach.find({far_round, edge.to});
        if ((a == none ? 0 : a->second.second) + (b == none ? 0 : b->second.second) < edge.weight) continue;
        ASSERT_TRUE(a != none && b != none);
        const auto [low, high] = std::minmax({cluster[a->second.first], cluster[b->second.first]});
        std::ranges::replace(cluster, high, low);
      }
    }
    EXPECT_EQ(growth.cluster, cluster);
  }

  /// A cluster that was not stopped has the edges that its defects get alone.
  void expect_edges_alone(uint32_t cluster) const {
    RoundLists own;
    for (uint32_t round = 0, d = 0; round < slab.rounds(); round++, own.end_round()) {
      for (const DetectorIndex detector : defects[round]) {
        if (growth.cluster[d++] == cluster) own.items.push_back(detector);
      }
    }
    std::vector<SlabEdge> found;
    for (size_t e = 0; e < edges.size(); e++) {
      if (growth.cluster[growth.edge_owner[e]] == cluster) found.push_back(edges[e]);
    }
    std::ranges::sort(found);
    EXPECT_TRUE(found == reference_slab(model.model(), Rule::kPlain, slab, own));
  }

  std::mt19937_64 random;
  KernelModel model;
  Slab slab;
  RoundLists defects;
  std::vector<SlabVertex> vertices;
  std::vector<SlabEdge> edges;
  Growth growth;
};

TEST(Grow, ReportsClustersAtAnyTick) {
  Kernel kernel;
  size_t unfinished = 0;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    const uint32_t ticks = seed % 5 == 0 ? UINT32_MAX : trial.random() % 40;
    const bool finished = trial.grow(kernel, {.max_ticks = ticks});
    EXPECT_EQ(finished, trial.growth.unfinished.empty());
    trial.expect_consistent_growth();
    unfinished += trial.growth.unfinished.size();
    for (uint32_t d = 0; d < trial.vertices.size(); d++) {
      if (trial.growth.cluster[d] != d) continue;
      if (!std::ranges::binary_search(trial.growth.unfinished, d)) trial.expect_edges_alone(d);
    }
  }
  EXPECT_GT(unfinished, 100);
}

TEST(Grow, StopsClustersAtTheFence) {
  Kernel kernel;
  size_t fenced = 0;
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); seed += 2) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    std::vector<std::vector<uint8_t>> flags;
    for (const RoundKind& kind : trial.model.model().kinds()) {
      flags.emplace_back(kind.detectors);
      for (uint8_t& flag : flags.back()) flag = trial.random() % 4;
    }
    const std::vector<std::span<const uint8_t>> inside(flags.begin(), flags.end());
    EXPECT_TRUE(trial.grow(kernel, {.inside = inside}));
    trial.expect_consistent_growth();
    std::vector<bool> stopped(trial.vertices.size());
    for (const auto& [vertex, owner, reach] : trial.growth.reached) {
      if (inside[trial.kind_index(vertex.round)][vertex.detector] != 0) continue;
      EXPECT_EQ(reach, 0);
      stopped[trial.growth.cluster[owner]] = true;
      fenced++;
    }
    for (uint32_t d = 0; d < trial.vertices.size(); d++) {
      if (trial.growth.cluster[d] == d && !stopped[d]) trial.expect_edges_alone(d);
    }
  }
  EXPECT_GT(fenced, 50);
}

TEST(Grow, WithPartnersLoweredIsTheSecondPass) {
  Kernel kernel;
  size_t changed = 0;
  for (uint64_t seed = 0; seed < 100; seed++) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    if (!trial.grow(kernel)) continue;
    std::vector<LoweredEdge> lowered;
    kernel.lower_partners(trial.model, trial.slab, trial.edges, lowered);
    std::vector<SlabEdge> second;
    ASSERT_TRUE(kernel.grow(trial.model, trial.slab, trial.defects, lowered, second, trial.growth));
    std::ranges::sort(second);
    EXPECT_TRUE(second == reference_slab(trial.model.model(), Rule::kCorrelated, trial.slab, trial.defects));
    changed += std::ranges::is_permutation(second, trial.edges) ? 0 : 1;
  }
  EXPECT_GT(changed, 20);
}

}  // namespace
}  // namespace seamgrid
