#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class RejoinTest : public Scenario {
 protected:
  using Scenario::Scenario;

  /// Rounds that only nodes 0 and 1 hold, though node 2 hears their heartbeats for a while.
  void append_without_node_2() {
    cut_off_clients(2);
    ASSERT_TRUE(append(7));
    world.run_for(130ms);
    producer.reset();
    world.cuts.clear();
  }
};

TEST_F(RejoinTest, ResumesAfterPowerLossOnceAMajorityIsBack) {
  ASSERT_TRUE(append(5));
  for (Node& node : nodes) node.crash();
  nodes[2].start();
  EXPECT_FALSE(append(1, 5s));
  nodes[0].start();
  EXPECT_TRUE(producer->reaches(State::kOpen, 2s));
  EXPECT_EQ(producer->writer.acknowledged().round, 6U);
}

TEST_F(RejoinTest, AWipedNodeCatchesUpUnderLoad) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  ASSERT_TRUE(append(100));
  consumer.confirm();
  ASSERT_TRUE(append(100));
  restart_with(1, {});
  for (int i = 0; i < 50; ++i) ASSERT_TRUE(append(3));
  ASSERT_FALSE(view(1).catching_up);
  nodes[0].crash();
  EXPECT_TRUE(append(1));
}

TEST_F(RejoinTest, AnEmptyOrOldDiskNeverMakesAMajorityWithALaggard) {
  const Platter old = nodes[1].platter;
  append_without_node_2();
  ASSERT_EQ(view(2).end.round, 0U);
  nodes[0].crash();
  for (const Platter& platter : {old, Platter{}}) {
    restart_with(1, platter);
    EXPECT_FALSE(Producer(cluster, stream).reaches(State::kOpen, 10s));
  }
  nodes[0].start();
  Producer successor(cluster, stream);
  ASSERT_TRUE(successor.reaches(State::kOpen, 3s));
  EXPECT_EQ(successor.writer.acknowledged().round, 7U);
}

TEST_F(RejoinTest, AMachineThatWakesAfterItsStandInHasNoVote) {
  ASSERT_TRUE(append(5));
  producer.reset();
  nodes[0].crash();
  world.run_for(1s);
  // Node 2 remembers a stamp that only a later run of node 1 can have written.
  nodes[1].receive(2,
                   Hello{.yours = {.run = 99, .count = uint64_t{1} << 50}, .cluster = cluster.info.identity});
  EXPECT_EQ(reopen(), std::nullopt);
  nodes[0].start();
  EXPECT_EQ(reopen(), 5U);
}

/// The others' messages for node 1 go to another machine. The parameter is whether the first one restarts.
struct LostName : RejoinTest, testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Restarts, LostName, testing::Bool());

TEST_P(LostName, LeavesAMachineNoVoteOnANewStream) {
  world.cuts = {{0, 1}, {2, 1}};
  if (GetParam()) restart(1);
  world.run_for(GetParam() ? 1s : 4s);
  nodes[2].crash();
  stream = cluster.create_stream({0, 1, 2});
  EXPECT_EQ(reopen(), std::nullopt);
  world.cuts.clear();
  EXPECT_EQ(reopen(), 0U);
}

TEST_F(RejoinTest, HearsAPeerAcrossACutLinkBeforeItVotes) {
  const Platter old = nodes[1].platter;
  cut_off_clients(2);
  ASSERT_TRUE(append(7));
  producer.reset();
  world.cuts = {{0, 1}, {1, 0}};
  restart_with(1, old);
  ASSERT_TRUE(world.run_until(1s, [&] { return !view(1).catching_up; }));
  EXPECT_EQ(view(1).end.round, 7U);
}

TEST_F(RejoinTest, WaitsAWhileForAPeerThatOnlyAnotherHears) {
  world.cuts = {{0, 1}, {1, 0}, {2, 0}};
  restart(1);
  world.run_for(2500ms);
  EXPECT_TRUE(view(1).catching_up);
  EXPECT_TRUE(world.run_until(2s, [&] { return !view(1).catching_up; }));
}

TEST_F(RejoinTest, AFullDiskBlocksNoRestart) {
  ASSERT_TRUE(append(7));
  nodes[2].disk_is_full = true;
  for (const NodeId node : {0, 1, 2}) restart(node);
  EXPECT_TRUE(append(1, 5s));
  EXPECT_EQ(nodes[2].service->status().trouble, "its disk is full or too slow");
}

TEST_F(RejoinTest, JournalsThatWereAllRemovedMakeNoEmptyStream) {
  ASSERT_TRUE(append(7));
  for (const NodeId node : {0, 1, 2}) restart_with(node, {});
  EXPECT_EQ(reopen(), std::nullopt);
  EXPECT_EQ(nodes[0].service->status().streams_in_doubt, std::vector{stream});
}

TEST_F(RejoinTest, DisksThatWereAllWipedMakeNoEmptyStream) {
  ASSERT_TRUE(append(7));
  for (Node& node : nodes) {
    node.crash();
    node.saved_cluster = {};
  }
  for (const NodeId node : {0, 1, 2}) restart_with(node, {});
  EXPECT_EQ(reopen(), std::nullopt);
  EXPECT_EQ(nodes[0].service->status().streams_in_doubt, std::vector{stream});
}

TEST_F(RejoinTest, CopiesNoMoreThanTheDiskHasRoomForAndSaysSo) {
  for (int i = 0; i < 100; ++i) ASSERT_FALSE(producer->offer(7, 4000));
  ASSERT_TRUE(producer->reaches(State::kOpen, 10s));
  nodes[1].disk_room = 100'000;
  restart_with(1, {});
  world.run_for(10s);
  EXPECT_LT(view(1).held_bytes, 100'000U);
  EXPECT_EQ(nodes[1].service->status().trouble, "its disk has no room for the rounds that it lacks");
  nodes[1].disk_room = UINT64_MAX;
  EXPECT_TRUE(levels(10s));
  world.run_for(5s);
  EXPECT_EQ(nodes[1].service->status().trouble, "");
}

TEST_F(RejoinTest, OnAnOperatorsOrderAReplicaStopsWaitingForRoundsThatItOnlyHeardOf) {
  world.run_for(5s);
  cut_off_clients(2);
  ASSERT_TRUE(append(7));
  world.cuts.insert({{2, 0}, {2, 1}});  // It hears of the rounds, but can't ask for them.
  world.run_for(2s);
  producer.reset();
  for (const NodeId node : {0, 1}) restart_with(node, {});
  world.run_for(1s);
  world.cuts.clear();
  world.run_for(2s);
  ASSERT_EQ(view(2).end.round, 0U);
  for (Node& node : nodes) node.run([&] { node.service->accept_losses(); });
  world.run_for(3s);
  for (Node& node : nodes) EXPECT_EQ(node.service->status().streams_catching_up, 0U);
}

TEST_F(RejoinTest, OnAnOperatorsOrderGoesOnFromTheBestThatAnyDiskHolds) {
  std::vector<Platter> backups;
  for (const NodeId node : {0, 1, 2}) {
    ASSERT_TRUE(append(7));
    world.run_for(1s);
    backups.push_back(nodes[node].platter);
  }
  producer.reset();
  for (Node& node : nodes) node.crash();
  for (const NodeId node : {0, 1}) restart_with(node, backups[node]);
  nodes[2].platter = backups[2];
  const auto order = [&] {
    for (Node& node : nodes) node.run([&] { node.service->accept_losses(); });
  };
  world.run_for(2s);
  order();
  EXPECT_EQ(reopen(), std::nullopt) << "the absent disk may be the best";
  nodes[2].start();
  EXPECT_EQ(reopen(), std::nullopt) << "it never happens by itself";
  EXPECT_EQ(nodes[2].service->status().streams_in_doubt, std::vector{stream});
  order();
  EXPECT_EQ(reopen(), 21U);
  EXPECT_TRUE(levels());
  for (const NodeId node : {0, 1, 2}) restart(node);
  EXPECT_EQ(reopen(), 21U);
}

TEST_F(RejoinTest, OldDisksServeALogWhoseSourceLeftBeforeTheOperatorsOrder) {
  ASSERT_TRUE(append(7));
  std::vector<Platter> backup = back_up();
  ASSERT_EQ(reopen(), 7U);
  ASSERT_TRUE(append(7));
  producer.reset();
  ASSERT_TRUE(levels());
  nodes[2].crash();
  backup[2] = nodes[2].platter;
  restore(backup);
  ASSERT_TRUE(world.run_until(5s, [&] { return view(0).end.round == 14 && view(1).end.round == 14; }));
  restart_with(2, {});
  world.run_for(2s);
  accept_losses();
  ASSERT_EQ(reopen(), 14U);
  EXPECT_TRUE(append(7));
}

TEST_F(RejoinTest, AVoteCastBeforeAWipeNoLongerCounts) {
  cut_off_clients(0);
  cut_off_clients(2);
  ASSERT_FALSE(append(1, 40ms));  // Node 1 has acknowledged it.
  cut_off_clients(1);
  restart_with(1, {});
  ASSERT_TRUE(world.run_until(100ms, [&] { return nodes[1].is_whole(); }));
  ASSERT_EQ(view(1).end.round, 0U);
  world.cuts.erase({kFirstClient, 0});
  world.cuts.emplace(0, 1);
  world.cuts.emplace(0, 2);
  EXPECT_FALSE(producer->reaches(State::kOpen, 2s));
  EXPECT_EQ(view(0).end.round, 1U);
}

TEST_F(RejoinTest, StaysStuckRatherThanGuessWhenAMajorityIsWiped) {
  append_without_node_2();
  restart_with(0, {});
  restart_with(1, {});
  EXPECT_FALSE(Producer(cluster, stream).reaches(State::kOpen, 10s));
  EXPECT_EQ(nodes[0].service->status().streams_catching_up, 1U);
}

TEST_F(RejoinTest, ANodeThatWasCutOffIsRepairedWithNoWriterLeft) {
  for (const Endpoint other : {Endpoint{0}, Endpoint{1}, kFirstClient}) {
    world.cuts.insert({{other, 2}, {2, other}});
  }
  ASSERT_TRUE(append(70));
  producer.reset();
  world.run_for(5s);
  world.cuts.clear();
  EXPECT_TRUE(levels());
  world.run_for(1s);
  const uint64_t messages = cluster.peer_messages;
  const uint64_t writes = world.counters["write"];
  world.run_for(20s);
  EXPECT_EQ(cluster.peer_messages, messages);
  EXPECT_LE(world.counters["write"] - writes, nodes.size() * 20 * 5)
      << "only stamps are written, and reclaimed";
}

class MoveTest : public RejoinTest {
 protected:
  MoveTest() : RejoinTest(6) {}
};

TEST_F(MoveTest, MovesToOtherNodesUnderLoadWithOneDead) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  ASSERT_TRUE(append(20));
  consumer.confirm();
  ASSERT_TRUE(append(50));
  nodes[0].crash();
  cluster.move_stream(stream, {3, 4, 5});
  for (int i = 0; !cluster.catalog.at(stream).moving_to.empty(); ++i) {
    ASSERT_TRUE(append(1));
    ASSERT_LT(i, 300);
  }
  world.run_for(100ms);
  EXPECT_FALSE(nodes[1].service->view(stream));
  nodes[1].crash();
  nodes[2].crash();
  EXPECT_TRUE(append(1, 2s));
  EXPECT_TRUE(levels());
  Consumer successor(cluster, stream);
  ASSERT_TRUE(successor.saves());
  EXPECT_EQ(successor.cursor_writer.saved().progress.position.round, 20U);
}

TEST_F(MoveTest, DoesNotEndBeforeTheCursorHasMoved) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  consumer.paused_until = world.now() + 1h;
  cluster.move_stream(stream, {3, 4, 5});
  ASSERT_TRUE(append(1));
  ASSERT_TRUE(world.run_until(2s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
  EXPECT_GT(world.counters["coordinator for a consumer"], 0U);
}

/// Five nodes with hundreds of streams at rest.
class RejoinOfMany : public Scenario {
 protected:
  RejoinOfMany() : Scenario(5, {0, 1, 2, 3, 4}, {}) {
    for (int i = 0; i < 600; ++i) streams.push_back(cluster.create_stream({0, 1, 2, 3, 4}));
    world.run_for(3s);
  }

  void restart(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) nodes[id].crash();
    world.run_for(2s);
    for (const NodeId id : ids) nodes[id].start();
  }
  size_t votes_of(NodeId node) {
    return std::ranges::count_if(streams,
                                 [&](StreamId id) { return !nodes[node].service->view(id)->catching_up; });
  }

  std::vector<StreamId> streams;
};

TEST_F(RejoinOfMany, ANodeThatCanBeSparedAsksAboutAFewStreamsAtATime) {
  restart({4});
  size_t votes = 0;
  for (int step = 0; step < 23; ++step) {
    world.run_for(100ms);
    const size_t before = std::exchange(votes, votes_of(4));
    EXPECT_LE(votes - before, 100U);
  }
  EXPECT_EQ(votes, streams.size());
}

TEST_F(RejoinOfMany, ItAsksAboutAllAtOnceIfAnotherIsAway) {
  nodes[3].crash();
  restart({4});
  world.run_for(FailureDetector::Policy::kAbsentAfter + 400ms);
  EXPECT_EQ(votes_of(4), streams.size());
}

TEST_F(RejoinOfMany, ItAsksAboutAllAtOnceIfAnotherRejoinsToo) {
  restart({3, 4});
  world.run_for(600ms);
  EXPECT_EQ(votes_of(3), streams.size());
  EXPECT_EQ(votes_of(4), streams.size());
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
