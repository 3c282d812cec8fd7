#include "pool/schedule/box_speeds.h"

#include <gtest/gtest.h>

namespace seamgrid::pool {
namespace {

TEST(BoxSpeeds, FollowSlowCoresButNotPausesOrOtherUnits) {
  BoxSpeeds boxes;
  for (int window = 0; window < 50; window++) boxes.add({{0, 100}, {1, 150}, {2, 100}, {3, 100}});
  EXPECT_NEAR(1.0 * boxes.of(4)[0] / boxes.of(4)[1], 1.5, 0.05);
  EXPECT_TRUE(boxes.of(3).empty());

  boxes.add({{0, 100}, {1, 150}, {2, 100}, {3, 1e6}});
  EXPECT_LT(1.0 * boxes.of(4)[0] / boxes.of(4)[3], 1.4);

  boxes.add({{1, 150}, {0, 100}, {2, 100}, {3, 100}});
  EXPECT_EQ(boxes.of(4)[0], boxes.of(4)[1]);
}

}  // namespace
}  // namespace seamgrid::pool
