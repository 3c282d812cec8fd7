#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

using FalseClaims = Scenario;

TEST_F(FalseClaims, AReleasePastTheSavedCursorDiscardsNothing) {
  ASSERT_TRUE(append(14) && levels());
  for (const Progress& claim : {Progress{{7, 1, 0}, 7}, Progress{{}, 7}}) {
    for (Node& node : nodes) node.receive(kFirstClient + 1, request(Release{claim}));
  }
  for (const bool restarts : {false, true}) {
    if (restarts) back_up();
    world.run_for(10s);
    for (const NodeId node : {0, 1, 2}) {
      EXPECT_TRUE(world.run_until(1s, [&] { return nodes[node].is_whole(); }));
      EXPECT_EQ(view(node).first_round, 0);
    }
  }
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
