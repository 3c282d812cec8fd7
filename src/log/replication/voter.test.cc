#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

using ClaimTest = Scenario;

TEST_F(ClaimTest, AFullReplicaTakesNoWordForWhatIsCommittedOrRecovered) {
  const Endpoint liar = cluster.add_client([](NodeId, const Reply&) {});
  const SendRequest send = cluster.proposer_options(liar, stream).send;
  producer.reset();
  for (Node& node : nodes) node.refusing_until = Time::max();
  const Entry entry{cluster.checkers.at(stream).make_batch(liar, {{}, 1, 7}, 100)};
  const Epoch epoch{.generation = 9};
  for (const NodeId node : {0, 1, 2}) send(node, request(Prepare{epoch, /*is_opening=*/true}));
  const auto claim = [&](Index base, Index commit) {
    const Append append{epoch, 0, {}, {entry}, base, commit, 0, Mark{}.after(entry).hash};
    for (const NodeId node : {0, 1, 2}) send(node, request(append));
    world.run_for(100ms);
    return view(0).end.round + view(1).end.round + view(2).end.round;
  };
  EXPECT_EQ(claim(1, 0), 0U);
  EXPECT_EQ(claim(0, 1), 0U);
  for (Node& node : nodes) node.refusing_until = {};
  EXPECT_EQ(claim(0, 1), 3U);
}

TEST_F(ClaimTest, AFullReplicaStillGetsWhatAQuorumTook) {
  nodes[2].refusing_until = Time::max();
  ASSERT_TRUE(append(20));
  EXPECT_TRUE(levels());
  EXPECT_GT(world.counters["claim doubted"], 0U);
}

TEST_F(ClaimTest, AStreamOpensOnFullReplicasThatLackItsTail) {
  nodes[1].refusing_until = nodes[2].refusing_until = Time::max();
  ASSERT_FALSE(append(3, 50ms));
  nodes[2].crash();
  producer.emplace(cluster, stream);
  ASSERT_TRUE(producer->reaches(State::kOpen, 2s));
  EXPECT_EQ(producer->writer.acknowledged().round, 3U);
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
