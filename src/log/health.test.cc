#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

struct SixNodes : Scenario {
  SixNodes() : Scenario(6) {}
};

TEST_F(SixNodes, OneThatHearsNoQuorumOfAStreamIsCatchingUp) {
  nodes[2].paused_until = world.now() + 3s;
  ASSERT_TRUE(append(7));
  producer.reset();
  for (const NodeId node : {0, 1}) nodes[node].crash();
  world.run_for(20s);
  const CatchingUp count = nodes[2].service->count_catching_up({&stream, 1});
  EXPECT_EQ(count.streams, 1);
  EXPECT_EQ(count.without_quorum, 1);
  nodes[0].start();
  EXPECT_TRUE(world.run_until(20s, [&] { return nodes[2].is_whole(); }));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
