#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// The stream has moved from nodes 0, 1 and 2 to 1, 2 and 3, while node 0 was down.
class LeftOutCopy : public Scenario {
 protected:
  LeftOutCopy() : Scenario(5) {}

  void SetUp() override {
    ASSERT_TRUE(append(70));
    producer.reset();
    world.run_for(1s);
    first = cluster.catalog.at(stream);
    nodes[0].crash();
    cluster.move_stream(stream, {1, 2, 3});
    ASSERT_TRUE(world.run_until(5s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
    world.run_for(1s);
  }

  void wipe_replicas() {
    for (const NodeId node : {1, 2, 3}) restart_with(node, {});
    world.run_for(2s);
  }
  bool copy_goes() {
    return world.run_until(3s, [&] { return !nodes[0].service->view(stream); });
  }
  ServiceStatus status(NodeId node) { return nodes[node].service->status(); }
  void announce_recovery(uint64_t base) {
    cluster.info.recovered_until = cluster.revision = base;
    for (Node& node : nodes) node.run([&] { node.read_catalog(); });
    world.run_for(100ms);
  }

  Placement first;
};

TEST_F(LeftOutCopy, GoesOnlyOnceAMajorityOfTheReplicasHoldsItsRounds) {
  for (const NodeId node : {1, 2}) nodes[node].crash();
  nodes[0].start();
  EXPECT_FALSE(copy_goes());
  EXPECT_EQ(status(0).streams_catching_up, 0U);
  nodes[1].start();
  EXPECT_TRUE(copy_goes());
  EXPECT_EQ(world.counters["journal copied aside"], 0U);
}

TEST_F(LeftOutCopy, IsWhatTheStreamGoesOnFromIfItsReplicasAreLost) {
  wipe_replicas();
  nodes[0].start();
  ASSERT_FALSE(copy_goes());
  EXPECT_EQ(status(0).left_out, std::vector{stream});
  accept_losses({{stream, {0}}});
  EXPECT_EQ(reopen(), 70U);
  EXPECT_TRUE(copy_goes());
}

TEST_F(LeftOutCopy, FillsAStreamThatARecoveryWithoutItLeftEmpty) {
  wipe_replicas();
  accept_losses();
  world.run_for(1s);
  nodes[0].start();
  ASSERT_FALSE(copy_goes());
  EXPECT_EQ(status(0).streams_in_doubt, std::vector{stream});
  accept_losses({{stream, {0}}});
  world.run_for(100ms);
  EXPECT_EQ(reopen(), 70U);
  EXPECT_TRUE(copy_goes());
}

/// Node 3 alone keeps rounds 70 to 77. The other disks go back, and move the stream away from it.
class LastCopy : public LeftOutCopy, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    LeftOutCopy::SetUp();
    world.run_for(GetParam() * 37ms);  // Against the heartbeats and the gossip.
  }
  void others_go_back(const std::vector<Platter>& copies) {
    producer.reset();
    nodes[3].crash();
    const Platter fullest = nodes[3].platter;
    world.cuts.clear();
    restore(copies);
    nodes[3].crash();
    cluster.move_stream(stream, {1, 2, 4});
    ASSERT_TRUE(world.run_until(20s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
    restart_with(3, fullest);
    world.run_for(3s);
  }
  void expect_recovery_to_complete_it() {
    ASSERT_EQ(status(3).left_out, std::vector{stream});
    accept_losses({{stream, {3}}});
    world.run_for(1s);
    EXPECT_EQ(reopen(), 77U);
  }
};

TEST_P(LastCopy, CompletesAStreamThatWentBackUnnoticed) {
  for (const NodeId node : {0, 1, 2, 4}) world.cuts.emplace(node, 3);  // So it hears no later stamp.
  world.run_for(100ms);
  std::vector<Platter> copies;
  copies.reserve(nodes.size());
  for (const Node& node : nodes) copies.push_back(node.platter);
  ASSERT_EQ(reopen(), 70U);
  ASSERT_TRUE(append(7));
  world.run_for(1s);
  others_go_back(copies);
  ASSERT_FALSE(nodes[1].service->disk_age().known_old);
  ASSERT_EQ(status(3).streams_in_doubt, std::vector{stream});
  expect_recovery_to_complete_it();
}

TEST_P(LastCopy, CompletesAStreamWhoseDisksItShowsToBeOld) {
  const std::vector<Platter> copies = back_up();
  world.run_for(2s);
  ASSERT_EQ(reopen(), 70U);
  ASSERT_TRUE(append(7));
  // Its disk then has them, though mostly as a tail that it doesn't know to be committed.
  ASSERT_TRUE(world.run_until(
      1s, [&] { return replay_copy(world, nodes[3].platter).replicas.at(stream).end() == 77; }));
  others_go_back(copies);
  for (const NodeId node : {1, 2}) ASSERT_EQ(status(node).streams_in_doubt, std::vector{stream});
  expect_recovery_to_complete_it();
}

INSTANTIATE_TEST_SUITE_P(AfterDelays, LastCopy, testing::Range(0, 16));

TEST_F(LeftOutCopy, CompletesAStreamFromATailThatItNeverKnewToBeCommitted) {
  stream = cluster.create_stream({1, 2, 3});
  ASSERT_EQ(reopen(), 0U);
  world.run_for(1s);
  ASSERT_FALSE(producer->offer(7));
  world.cuts = {
      {kFirstClient, 3}, {1, 3}, {2, 3}};  // The batch is on its way, and no word of its commit follows.
  ASSERT_TRUE(producer->reaches(State::kOpen));
  world.run_for(20ms);
  nodes[3].crash();
  world.cuts.clear();
  const Replica saved = replay_copy(world, nodes[3].platter).replicas.at(stream);
  ASSERT_LT(saved.commit(), saved.end());
  producer.reset();
  cluster.move_stream(stream, {1, 2, 4});
  ASSERT_TRUE(world.run_until(20s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
  for (const NodeId node : {1, 2, 4}) restart_with(node, {});
  world.run_for(2s);
  accept_losses();
  world.run_for(1s);
  nodes[3].start();
  world.run_for(5s);
  ASSERT_EQ(std::ranges::count(status(3).streams_in_doubt, stream), 1);
  accept_losses({{stream, {3}}});
  world.run_for(1s);
  EXPECT_EQ(reopen(), 7U);
  EXPECT_TRUE(world.run_until(3s, [&] { return !nodes[3].service->view(stream); }));
}

TEST_F(LeftOutCopy, IsSetAsideIfTheStreamHasGoneOnWithoutIt) {
  wipe_replicas();
  accept_losses();
  for (Node& node : nodes) node.reads = false;
  cluster.checkers[stream] = {};
  ASSERT_EQ(reopen(), 0U);
  for (int round = 0; round < 7; ++round) ASSERT_FALSE(producer->offer(1, 50));  // Not the copy's rounds.
  ASSERT_TRUE(producer->reaches(State::kOpen));
  nodes[0].start();
  ASSERT_FALSE(copy_goes());
  EXPECT_EQ(status(0).streams_in_doubt, std::vector{stream});
  accept_losses({{stream, {0}}});
  EXPECT_TRUE(copy_goes());
  EXPECT_EQ(world.counters["journal copied aside"], 1U);
  EXPECT_EQ(reopen(), 7U);
}

TEST_F(LeftOutCopy, VotesAtOnceIfItIsPlacedAgainBeforeItHasGone) {
  for (const NodeId node : {1, 2}) world.cuts.emplace(node, 3);
  Placement placement = cluster.catalog.at(stream);
  placement = {placement.version + 1, {1, 2, 4}, {}, placement.token};
  nodes[3].service->place(stream, placement);
  ASSERT_EQ(status(3).left_out, std::vector{stream});
  placement = {placement.version + 1, {1, 2, 4}, {1, 2, 3}, placement.token};
  nodes[3].service->place(stream, placement);
  EXPECT_FALSE(view(3).catching_up);
}

using MissedMove = LeftOutCopy;

TEST_F(MissedMove, NoReplicaFollowsACatalogThatLacksItUntilTheNextRecovery) {
  const Placement real = std::exchange(cluster.catalog.at(stream), first);
  announce_recovery(100);
  EXPECT_TRUE(nodes[1].service->catalog_missed_move(stream));
  restart(1);
  cluster.move_stream(stream, {0, 1, 4});
  world.run_for(3s);
  for (const NodeId node : {1, 2, 3}) EXPECT_EQ(nodes[node].service->placement(stream), real);

  cluster.catalog.at(stream) = {200, real.replicas, {}, real.token};
  announce_recovery(200);
  EXPECT_FALSE(nodes[1].service->catalog_missed_move(stream));
  EXPECT_EQ(reopen(), 70U);
}

TEST_F(MissedMove, ACatalogThatOnlyLagsHasMissedNothing) {
  nodes[1].service->place(stream, first);
  EXPECT_FALSE(nodes[1].service->catalog_missed_move(stream));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
