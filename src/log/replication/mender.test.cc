#include <gmock/gmock.h>

#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// So that only damage makes one go.
ServiceOptions with_large_segments() {
  ServiceOptions options = ClusterOptions().service;
  options.segment_bytes = 16 << 20;
  return options;
}

/// 40 batches, of which few fit a node's memory.
class MenderTest : public Scenario {
 protected:
  explicit MenderTest(const std::vector<NodeId>& replicas = {0, 1, 2})
      : Scenario(3, replicas, with_large_segments()) {
    for (int i = 0; i < 40; ++i) EXPECT_TRUE(!producer->offer(7, 3000) && append(0));
    world.run_for(1s);
  }

  void flip(NodeId node, Index index) {
    const Location at = on_disk(node).replicas.at(stream).slot(index).location;
    nodes[node].platter[at.segment][at.offset + 100] ^= 1;
  }
  Replayed on_disk(NodeId node) { return replay_copy(world, nodes[node].platter); }
  bool is_spotless(NodeId node) { return on_disk(node).extent.last_damaged_segment == 0; }
  bool all_read_everything() {
    for (Node& node : nodes) node.reread();
    return levels(10s) && view(0).committed.round == 280;
  }
};

TEST_F(MenderTest, AReadErrorOnEveryNodeLosesNothing) {
  for (Node& node : nodes) {
    node.disk->unreadable_until = world.now() + 5s;
    node.reread();
  }
  world.run_for(4500ms);
  EXPECT_GT(world.counters["read declined"], 0U);
  EXPECT_THAT(nodes[0].service->status().trouble, testing::HasSubstr("can't give rounds of stream 2"));
  EXPECT_TRUE(all_read_everything());
  for (const NodeId node : {0, 1, 2}) restart(node);
  EXPECT_TRUE(all_read_everything());
}

TEST_F(MenderTest, ADiskThatGivesNothingSaysSoThoughItsPeersMendEveryBatch) {
  nodes[0].disk->unreadable_until = Time::max();
  ASSERT_TRUE(all_read_everything());
  const auto complains = [&] { return !nodes[0].service->status().trouble.empty(); };
  ASSERT_TRUE(world.run_until(10s, complains));
  EXPECT_THAT(nodes[0].service->status().trouble, testing::HasSubstr("can't give rounds of stream 2"));
  EXPECT_FALSE(world.run_until(5s, std::not_fn(complains)));
  nodes[0].disk->unreadable_until = {};
  EXPECT_TRUE(world.run_until(1s, std::not_fn(complains)));
}

TEST_F(MenderTest, OneGoodCopyOfEachBatchIsEnoughEvenAfterAPowerLoss) {
  for (const NodeId node : {0, 1, 2}) {
    nodes[node].crash();
    for (const Index index : {0, 1, 2}) {
      if (index != node) flip(node, 10 * index);
    }
  }
  for (Node& node : nodes) node.start();
  EXPECT_TRUE(all_read_everything());
}

TEST_F(MenderTest, EachNodeMayLoseABlockOfItsOwn) {
  for (const NodeId node : {0, 1, 2}) {
    nodes[node].crash();
    const Location at = on_disk(node).replicas.at(stream).slot(5 + 10 * node).location;
    std::fill_n(nodes[node].platter[at.segment].begin() + at.offset / kDiskBlock * kDiskBlock, kDiskBlock, 0);
  }
  for (Node& node : nodes) node.start();
  EXPECT_TRUE(all_read_everything());
}

TEST_F(MenderTest, FramesLostWholeOnEveryNodeLoseNothingThatOneOfThemHolds) {
  for (const NodeId node : {0, 1, 2}) {
    nodes[node].crash();
    const Replayed whole = on_disk(node);
    for (const Index index : {3 + 4 * node, 30 - 4 * node}) {
      const Location at = whole.replicas.at(stream).slot(index).location;
      const size_t end = whole.replicas.at(stream).slot(index + 2).location.offset;
      Bytes& bytes = nodes[node].platter[at.segment];
      std::fill(bytes.begin() + at.offset / kDiskBlock * kDiskBlock,
                bytes.begin() + end / kDiskBlock * kDiskBlock, 0);
    }
    ASSERT_LT(on_disk(node).replicas.at(stream).end(), 12U);
  }
  producer.reset();
  for (const int run : {1, 2}) {
    for (const NodeId node : {0, 1, 2}) restart(node);
    world.run_for(run == 1 ? 20ms : 3s);
  }
  for (Node& node : nodes) node.run([&] { node.service->accept_losses(); });
  EXPECT_TRUE(all_read_everything());
  for (const NodeId node : {0, 1, 2}) restart(node);
  EXPECT_TRUE(all_read_everything());
  EXPECT_TRUE(world.run_until(15s, [&] { return world.chance(0.05) && is_spotless(0); }));
}

TEST_F(MenderTest, DamageThatNobodyReadsIsFoundAndLeavesTheDisk) {
  for (Node& node : nodes) node.reads = false;
  flip(0, 3);
  flip(0, 39);  // This one is still in memory.
  ASSERT_FALSE(is_spotless(0));
  ASSERT_TRUE(world.run_until(15s, [&] { return world.chance(0.05) && is_spotless(0); }));
  nodes[1].crash();
  nodes[2].crash();
  nodes[0].reads = true;
  restart(0);
  EXPECT_TRUE(world.run_until(2s, [&] { return nodes[0].has_read_all(stream); }));
  EXPECT_EQ(view(0).committed.round, 280U);
}

struct LoneReplica : MenderTest {
  LoneReplica() : MenderTest({0}) {}
};

TEST_F(LoneReplica, ABatchWithNoGoodCopyIsNamedAndPinsNoSegments) {
  flip(0, 3);
  restart(0);
  world.run_for(20s);
  EXPECT_THAT(nodes[0].service->status().trouble, testing::HasSubstr("can't give rounds of stream 2"));
  EXPECT_TRUE(is_spotless(0));
  EXPECT_EQ(view(0).committed.round, 280U);
}

struct BadSpot : Scenario {
  BadSpot() : Scenario(1, {0}) {}

  /// Fills over twenty segments with what nobody needs.
  void churn() {
    for (int pass = 0; pass < 4; ++pass) {
      const StreamId other = cluster.create_stream({0});
      Producer filler(cluster, other);
      ASSERT_TRUE(filler.reaches(State::kOpen));
      for (int i = 0; i < 40; ++i) ASSERT_TRUE(!filler.offer(7, 8000) && filler.reaches(State::kOpen));
      cluster.delete_stream(other);
      world.run_for(5s);
    }
  }
};

TEST_F(BadSpot, PinsOnlyItsOwnSegmentAndLosesNothingIfItPasses) {
  ASSERT_TRUE(!producer->offer(7, 20'000) && append(0));
  const Location spot = replay_copy(world, nodes[0].platter).replicas.at(stream).slot(0).location;
  for (int run = 0; run < 2; ++run) {
    nodes[0].disk->bad_spot = spot;
    churn();
    EXPECT_LT(nodes[0].platter.size(), 8U);
    ASSERT_TRUE(nodes[0].platter.contains(spot.segment));
    restart(0);
  }
  EXPECT_TRUE(levels());
  churn();
  EXPECT_FALSE(nodes[0].platter.contains(spot.segment));
  restart(0);
  EXPECT_TRUE(levels());
  EXPECT_EQ(view(0).committed.round, 7U);
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
