#include "decode/matching/matcher.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace seamgrid::matching {
namespace {

constexpr uint32_t kSize = 16;  // With the boundary, which is vertex 0.
constexpr int kFar = 1 << 20;

/// Each vertex has one row, whose lane v is its edge to vertex v.
struct SmallGraph final : Graph {
  std::array<std::array<uint8_t, kSize>, kSize> weights{};
  std::array<std::array<int32_t, kSize>, kSize> steps{};
  std::vector<Vertex> defects;

  SmallGraph(uint64_t seed, uint64_t lightest) {
    std::mt19937_64 random(seed);
    const uint64_t one_in = 1 + random() % 5;
    const uint64_t heaviest = std::array{2, 10, 127}[random() % 3];
    const uint64_t exits = random() % 4;
    for (uint32_t u = 0; u < kSize; u++) {
      weights[u][u] = UINT8_MAX;
      for (uint32_t v = 0; v < kSize; v++) steps[u][v] = static_cast<int32_t>(16 * (v - u));
      for (uint32_t v = 0; v < u; v++) {
        const bool is_edge = v == 0 ? u <= exits : random() % one_in == 0;
        weights[u][v] = weights[v][u] = is_edge ? lightest + random() % heaviest : UINT8_MAX;
      }
      if (u != 0 && defects.size() < 12 && random() % 4 <= seed % 3) defects.push_back({u, 1});
    }
  }

  size_t positions() const override { return kSize; }
  Vertex vertex_at(uint32_t position) const override { return {position, std::min(position, 1U)}; }
  void read(std::span<const uint32_t> positions, Row* rows) override {
    for (const uint32_t position : positions) *rows++ = {steps[position].data(), weights[position]};
  }

  /// By trying every matching. kFar or more if there is none.
  int least_weight() const {
    std::array<std::array<int, kSize>, kSize> apart{};
    for (uint32_t i = 0; i < kSize * kSize; i++) {
      const uint8_t weight = weights[i / kSize][i % kSize];
      apart[i / kSize][i % kSize] = weight > kHeaviest ? kFar : weight;
    }
    for (uint32_t via = 0; via < kSize; via++) {
      for (std::array<int, kSize>& from : apart) {
        for (uint32_t to = 0; to < kSize; to++) from[to] = std::min(from[to], from[via] + apart[via][to]);
      }
    }
    std::vector<int> least(size_t{1} << defects.size());
    for (uint32_t set = 1; set < least.size(); set++) {
      const std::array<int, kSize>& first = apart[defects[std::countr_zero(set)].position];
      const uint32_t rest = set & (set - 1);
      least[set] = first[0] + least[rest];
      for (uint32_t left = rest; left != 0; left &= left - 1) {
        const int mate = std::countr_zero(left);
        least[set] = std::min(least[set], first[defects[mate].position] + least[rest ^ 1U << mate]);
      }
    }
    return least.back();
  }
};

void expect_lightest_corrections(uint64_t lightest, uint64_t expected_hash) {
  for (const InstructionSet instructions : supported_instruction_sets()) {
    Matcher matcher;
    uint64_t hash = 0;
    for (uint64_t seed = 0; seed < 5000; seed++) {
      SmallGraph graph(seed, lightest);
      const auto names = matcher.match(graph, instructions, graph.defects, lightest == 0);
      const int least = graph.least_weight();
      ASSERT_EQ(names.has_value(), least < kFar) << seed;
      if (!names) continue;
      std::array<uint16_t, kSize> taken{};
      for (const uint32_t name : *names) {
        taken[name / 16] ^= 1 << name % 16;
        taken[name % 16] ^= 1 << name / 16;
      }
      int twice = 0;
      for (uint32_t u = 0; u < kSize; u++) {
        for (uint32_t v = 0; v < kSize; v++) twice += (taken[u] >> v & 1) * graph.weights[u][v];
        const auto fired = std::ranges::count(graph.defects, u, &Vertex::position);
        ASSERT_TRUE(u == 0 || std::popcount(taken[u]) % 2 == fired) << seed;
        hash = hash * 1000003 + taken[u];
      }
      ASSERT_EQ(twice, 2 * least) << seed;
      matcher.flood().for_each_reach(
          kFar, [&](uint32_t position, Length reach) { hash += uint64_t{position} * reach; });
    }
    EXPECT_EQ(hash, expected_hash);
  }
}

// Stored streams keep their edges, and `ensemble`'s depend on the reaches.
TEST(Matcher, FindsALightestCorrectionAndAlwaysTheSame) {
  expect_lightest_corrections(1, 3780466559390082507U);
}

TEST(Matcher, DoesSoWithFreeEdgesToo) { expect_lightest_corrections(0, 7701256865546245246U); }

}  // namespace
}  // namespace seamgrid::matching
