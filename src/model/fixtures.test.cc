#include <gtest/gtest.h>

#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

TEST(Fixtures, CodesHaveTheirRoundsAndWindows) {
  for (const uint32_t rounds : {1, 2, 3, 4, 8, 12, 1000}) {
    const Model surface = compile_model(surface_code_dem({.distance = 5, .rounds = rounds}), "surface");
    const Model repetition = compile_model(repetition_code_dem(7, rounds, 0.01), "repetition");
    const Model toric = compile_model(toric_code_dem(4, rounds, 0.01), "toric");
    for (const Model* model : {&surface, &repetition, &toric}) {
      EXPECT_EQ(model->source_length(), rounds);
      EXPECT_EQ(model->allows_length(100) || rounds < 8, true);
    }
    EXPECT_EQ(toric.windowing(), Windowing{});
    if (rounds < 8) continue;
    EXPECT_EQ(surface.windowing(), (Windowing{64, 5}));
    EXPECT_EQ(repetition.windowing(), (Windowing{64, 6}));
  }
}

TEST(Fixtures, RandomGraphsCoverEachFeature) {
  int windowed = 0;
  int folded = 0;
  int likely = 0;
  constexpr int kSeeds = 300;
  for (int seed = 0; seed < kSeeds; seed++) {
    const Model model = compile_noisy_model(random_graph_dem(seed), "random").model;
    windowed += model.windowing().core != 0;
    folded += model.folding().period != 0;
    likely += !model.kinds()[0].likely_edges.empty();
  }
  for (const int count : {windowed, folded, likely}) {
    EXPECT_GT(count, kSeeds / 10);
    EXPECT_LT(count, kSeeds * 9 / 10);
  }
}

}  // namespace
}  // namespace seamgrid
