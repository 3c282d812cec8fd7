#include "decode/parity.h"

#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "decode/reference.h"
#include "decode/shot_decoder.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

TEST(Parity, FindsJustTheWindowsThatTheLastResortFailsOn) {
  std::array<size_t, 2> seen{};
  for (uint64_t seed = 0; seed < 400; seed++) {
    std::mt19937_64 random(seed);
    const Model model = compile_model(random_graph_dem(seed), "random");
    const Round length = model.source_length();
    for (int trial = 0; trial < 10; trial++) {
      const Round begin = trial % 2 == 0 ? 0 : random() % length;
      const Slab window{length, begin, trial % 3 == 0 ? length : begin + 1 + random() % (length - begin)};
      RoundLists defects;
      for (Round round = begin; round < window.end; round++, defects.end_round()) {
        for (DetectorIndex detector = 0; detector < model.kind(round, length).detectors; detector++) {
          if (random() % 8 == 0) defects.items.push_back(detector);
        }
      }
      const bool is_odd = has_odd_closed_set(model, window, defects, UsableEdges::kLastResort);
      ASSERT_EQ(is_odd, !last_resort(model, window, defects)) << seed;
      seen[is_odd]++;
    }
  }
  EXPECT_GT(std::ranges::min(seen), 100);
}

TEST(Parity, AnUnexplainedToricShotFailsInLinearTime) {
  constexpr Round kLength = 1000;
  const KernelModel model(compile_model(toric_code_dem(5, kLength, 0.005), "toric"));
  RoundLists defects;
  defects.items.push_back(0);
  for (Round round = 0; round < kLength; round++) defects.end_round();
  ShotDecoder decoder(model, kDefaultRule);
  RoundLists corrections;
  const std::clock_t start = std::clock();
  EXPECT_FALSE(decoder.decode(kLength, defects, corrections));
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace seamgrid
