// tests/decode/test_ratios.py checks the edges and the gaps themselves, against their definition.

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "decode/gap_decoder.h"
#include "decode/shot_decoder.h"
#include "model/ratios.h"

namespace seamgrid {
namespace {

constexpr uint32_t kDetectors = 200;

/// A ring with chords, whose weights span the whole range.
Model ring(std::mt19937_64& random, bool has_boundary) {
  UnitlessGraph graph{kDetectors, 1};
  const auto add = [&](int64_t a, int64_t b) {
    const double size = random() % 8 == 0 ? 0 : std::ldexp(1, static_cast<int>(random() % 65));
    graph.edges.push_back({b < 0 ? a : std::min(a, b), b < 0 ? b : std::max(a, b),
                           random() % 8 == 0 ? -size : size, std::vector<uint32_t>(random() % 2)});
  };
  for (uint32_t at = 0; at < kDetectors; at++) {
    add(at, (at + 1) % kDetectors);
    add(at, (at + 14) % kDetectors);
    if (has_boundary && at % 50 == 0) add(at, -1);
  }
  return compile_ratios(std::move(graph));
}

TEST(Ratios, ExplainEveryShotThatCanBeAndPredictAlikeWithGaps) {
  for (uint64_t seed = 0; seed < 40; seed++) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool has_boundary = seed % 2 == 0;
    const KernelModel model(ring(random, has_boundary));
    ShotDecoder decoder(model, kDefaultRule);
    GapDecoder with_gaps(std::make_shared<GapGraph>(model, kDefaultRule, 1));
    for (uint32_t rarity = 2; rarity < 12; rarity++) {
      RoundLists shot;
      for (uint32_t at = 0; at < kDetectors; at++) {
        if (random() % rarity == 0) shot.items.push_back(at);
      }
      shot.end_round();
      std::array<uint64_t, 1> alone{};
      std::array<uint64_t, 1> beside_gap{};
      std::array<Gap, 1> gap{};
      const bool is_explained = has_boundary || shot.items.size() % 2 == 0;
      ASSERT_EQ(decoder.predict(1, shot, alone), is_explained);
      ASSERT_EQ(with_gaps.predict(shot, beside_gap, gap), is_explained);
      EXPECT_EQ(alone, beside_gap);
      EXPECT_LT(gap[0], kHighestGap);
    }
  }
}

}  // namespace
}  // namespace seamgrid
