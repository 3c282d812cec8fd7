#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// The parameter is whether the consumer stays.
struct LostRelease : Scenario, testing::WithParamInterface<bool> {};

TEST_P(LostRelease, IsMadeGoodByTheReplicas) {
  ASSERT_TRUE(append(14) && levels());
  std::optional<Consumer> consumer(std::in_place, cluster, stream);
  ASSERT_TRUE(consumer->saves());
  consumer->confirm();
  ASSERT_TRUE(consumer->saves());
  if (!GetParam()) consumer.reset();
  for (Node& node : nodes) node.crash();
  world.run_for(100ms);
  for (Node& node : nodes) node.start();
  ASSERT_EQ(view(0).first_round, 0);

  world.run_for(10s);
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(view(node).held_bytes, 0);
  const uint64_t messages = cluster.peer_messages;
  world.run_for(20s);
  EXPECT_EQ(cluster.peer_messages, messages) << "the stream is at rest again";
  if (!consumer) return;
  ASSERT_TRUE(append(7));
  consumer->confirm();
  EXPECT_TRUE(consumer->saves());
}

INSTANTIATE_TEST_SUITE_P(Consumers, LostRelease, testing::Bool());

}  // namespace
}  // namespace seamgrid::roundlog::sim
