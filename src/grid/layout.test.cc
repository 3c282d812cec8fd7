#include "grid/layout.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "grid/columns.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;

Model surface_code() { return compile_model(surface_code_dem({.distance = 24, .p_bulk = 0.001}), "test"); }

/// Whether an edge at a detector that fires much more than most is cut.
bool cuts_the_seam(const BoxLayout& layout) {
  std::vector<float> chances;
  for (const RoundKind& kind : layout.adjacency().model().kinds()) {
    chances.insert(chances.end(), kind.defect_chances.begin(), kind.defect_chances.end());
  }
  const float noisy = *std::ranges::max_element(chances) / 2;
  bool cut = false;
  layout.adjacency().for_each_joined_pair([&](Site a, Site b) {
    cut |= std::max(chances[a], chances[b]) > noisy && layout.columns().of(a) != layout.columns().of(b);
  });
  return cut;
}

std::vector<BoxIndex> neighbours(const BoxLayout& layout, BoxIndex box) {
  std::vector<BoxIndex> found;
  for (BoxIndex other = 0; other < layout.shape().units(); other++) {
    if (other != box && layout.adjoin(box, other)) found.push_back(other);
  }
  return found;
}

TEST(BoxLayout, OnlyEvenCutsLieOnTheSeam) {
  EXPECT_TRUE(cuts_the_seam(BoxLayout(surface_code(), {2, 1, 1}, Cuts::kEven)));
  EXPECT_FALSE(cuts_the_seam(BoxLayout(surface_code(), {2, 1, 1})));
  EXPECT_FALSE(cuts_the_seam(BoxLayout(surface_code(), {3, 1, 1})));
}

TEST(BoxLayout, NeighboursOnALatticeAreAdjacent) {
  const BoxLayout layout(surface_code(), {4, 1, 3}, Cuts::kEven);
  EXPECT_THAT(neighbours(layout, 5), ElementsAre(0, 1, 2, 4, 6, 8, 9, 10));
  EXPECT_THAT(neighbours(layout, 11), ElementsAre(6, 7, 10));
}

TEST(BoxLayout, AGraphThatJoinsAllColumnsGetsFewer) {
  constexpr int kDetectors = 40;
  std::string dem;
  for (int a = 0; a < kDetectors; a++) {
    dem += fmt::format("detector({}, 0, 0) D{}\nerror(0.01) D{}\n", a, a, a);
    for (int b = 0; b < a; b++) dem += fmt::format("error(0.01) D{} D{}\n", b, a);
  }
  const BoxLayout layout(compile_model(dem, "test"), {kDetectors, 1, 1});
  EXPECT_THAT(neighbours(layout, 0).size(), testing::AllOf(testing::Gt(8), testing::Lt(kMaxAdjacentColumns)));
}

TEST(BoxLayout, SlicesPartTheRounds) {
  for (Round rounds = 1; rounds < 40; rounds++) {
    const GridShape shape{1, 1, 7};
    const Slab slab{kEndless, 100, 100 + rounds};
    uint32_t end = 0;
    for (BoxIndex box = 0; box < shape.units(); box++) {
      const RoundRange own = own_rounds(shape, box, slab);
      const RoundRange input = own.widened(3, rounds);
      EXPECT_EQ(own.begin, std::exchange(end, own.end));
      EXPECT_TRUE(input.begin <= own.begin && own.end <= input.end && input.end <= rounds);
    }
    EXPECT_EQ(end, rounds);
  }
}

}  // namespace
}  // namespace seamgrid
