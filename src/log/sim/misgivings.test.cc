// Disks that seem whole and may not be, while the only other holder of some rounds is away.

#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class Misgivings : public Scenario {
 protected:
  explicit Misgivings(const ServiceOptions& service = ClusterOptions().service)
      : Scenario(3, {0, 1, 2}, service) {
    EXPECT_TRUE(append(7) && levels());
  }

  void put_back(NodeId node, const Platter& copy, bool shows = true) {
    nodes[node].crash();
    nodes[node].disk_is_copy = shows;
    restart_with(node, copy);
  }

  /// Nodes 0 and 1 acknowledge seven more rounds. Then node 0 is put back, and only node 2 is beside it.
  void put_back_beside_absent_peer(bool shows = true) {
    nodes[2].crash();
    const Platter copy = nodes[0].platter;
    ASSERT_TRUE(append(7));
    producer.reset();
    nodes[1].crash();
    world.run_for(100ms);
    put_back(0, copy, shows);
    nodes[2].start();
  }

  /// The same, but all lose power at the acknowledgement, and node 0's disk is then damaged at those rounds.
  void damage_last_batch(const std::function<void(Bytes& segment, size_t offset)>& damage) {
    nodes[2].crash();
    nodes[0].disk->slowness = 10ms;  // So its answer is the last thing that happens.
    ASSERT_FALSE(producer->offer(7));
    ASSERT_TRUE(producer->reaches(State::kOpen));
    producer.reset();
    const Platter synced = nodes[0].platter;
    for (Node& node : nodes) node.crash();
    nodes[0].platter = synced;
    const Location batch = replay_copy(world, nodes[0].platter).replicas.at(stream).slot(7).location;
    damage(nodes[0].platter.at(batch.segment), batch.offset);
    world.run_for(100ms);
    for (const NodeId node : {0, 2}) nodes[node].start();
  }
  static void flip_bit(Bytes& segment, size_t offset) { segment[offset] ^= 4; }

  void expect_to_wait_until_node_1_starts() {
    EXPECT_EQ(reopen(), std::nullopt);
    restart(0);
    EXPECT_EQ(reopen(), std::nullopt);
    EXPECT_TRUE(nodes[0].service->status().awaited.contains(1));
    nodes[1].start();
    EXPECT_EQ(reopen(), 14);
    EXPECT_TRUE(levels());
  }

  void expect_to_wait_for_node_1() {
    expect_to_wait_until_node_1_starts();
    for (Node& node : nodes) node.crash();
    for (const NodeId node : {0, 2}) nodes[node].start();
    EXPECT_EQ(reopen(), 14) << "a disk that was confirmed needs no more than any other";
  }
};

TEST_F(Misgivings, ACopyWaitsForThePeerThatMayKnowMore) {
  put_back_beside_absent_peer();
  expect_to_wait_for_node_1();
}

TEST_F(Misgivings, AWholeDiskThatIsRolledBackWaitsToo) {
  nodes[0].crashes_reboot = false;
  put_back_beside_absent_peer(/*shows=*/false);
  expect_to_wait_for_node_1();
}

TEST_F(Misgivings, ADiskIsSuspectThroughRestartsUntilItIsConfirmed) {
  nodes[0].crashes_reboot = false;
  restart(0);
  EXPECT_FALSE(nodes[0].service->disk_age().is_suspect);
  ASSERT_TRUE(levels());
  put_back_beside_absent_peer(/*shows=*/false);
  nodes[0].crashes_reboot = true;
  for (const bool is_confirmed : {false, true}) {
    if (is_confirmed) nodes[0].service->confirm_disk();
    world.run_for(1s);
    restart(0);
    EXPECT_EQ(nodes[0].service->disk_age().is_suspect, !is_confirmed);
  }
}

TEST_F(Misgivings, NoCrashPassesForARollback) {
  nodes[0].crashes_reboot = false;
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  for (int crash = 0; crash < 1500; ++crash) {
    for (uint64_t turns = world.below(6); turns != 0; --turns) {
      std::ignore = producer->offer(1, 12'000);
      consumer.confirm();
      world.run_for(world.between(0ms, 6ms));
    }
    restart(0);
    ASSERT_FALSE(nodes[0].service->disk_age().is_suspect) << "crash " << crash;
  }
  EXPECT_GT(world.counters["segment removed"], 100);
}

/// Each crash is a reboot, so nothing shows that a disk has gone back.
class ResumingWithAll : public Misgivings {
 protected:
  ResumingWithAll() : Misgivings(with_all(ClusterOptions().service)) {}

  static ServiceOptions with_all(ServiceOptions service) {
    service.resumes_with_all = true;
    return service;
  }
};

TEST_F(ResumingWithAll, ADiskThatIsRolledBackWaitsAndNeedsNoOperator) {
  put_back_beside_absent_peer(/*shows=*/false);
  expect_to_wait_until_node_1_starts();
}

TEST_F(ResumingWithAll, SoDoesOneFromBeforeTheStream) {
  const Platter copy = nodes[0].platter;
  nodes[2].crash();
  stream = cluster.create_stream({0, 1, 2});
  ASSERT_TRUE(reopen() && append(14));
  producer.reset();
  nodes[1].crash();
  world.run_for(100ms);
  put_back(0, copy, /*shows=*/false);
  nodes[2].start();
  expect_to_wait_until_node_1_starts();
}

TEST_F(ResumingWithAll, AnEmptyDiskIsHeardLikeAnyOther) {
  for (Node& node : nodes) node.crash();
  nodes[1].platter.clear();
  for (Node& node : nodes) node.start();
  EXPECT_EQ(reopen(), 7);
}

TEST_F(ResumingWithAll, AnOperatorEndsTheWaitForADeadMachine) {
  for (Node& node : nodes) node.crash();
  for (const NodeId node : {0, 2}) nodes[node].start();
  EXPECT_EQ(reopen(), std::nullopt);
  EXPECT_EQ(nodes[0].service->status().streams_in_doubt, std::vector{stream});
  accept_losses();
  EXPECT_EQ(reopen(), 7);
}

TEST_F(Misgivings, ACopyFromBeforeTheStreamWaitsToo) {
  const Platter copy = nodes[0].platter;
  nodes[2].crash();
  stream = cluster.create_stream({0, 1, 2});
  ASSERT_TRUE(reopen() && append(14));
  producer.reset();
  nodes[1].crash();
  world.run_for(100ms);
  put_back(0, copy);
  nodes[2].start();
  expect_to_wait_for_node_1();
}

TEST_F(Misgivings, AnOperatorEndsTheWait) {
  put_back_beside_absent_peer();
  world.run_for(10s);
  EXPECT_EQ(nodes[0].service->status().streams_in_doubt, std::vector{stream});
  for (Node& node : nodes) node.reads = false, node.reread();
  cluster.checkers[stream] = {};
  accept_losses();
  EXPECT_EQ(reopen(), 7);
}

TEST_F(Misgivings, CopiesOfEveryDiskResume) {
  for (Node& node : nodes) node.crash();
  for (const NodeId node : {0, 1, 2}) put_back(node, nodes[node].platter);
  EXPECT_EQ(reopen(), 7);
}

TEST_F(Misgivings, AMajorityOfCopiesResumesOnAnOperatorsOrder) {
  for (Node& node : nodes) node.crash();
  for (const NodeId node : {0, 2}) put_back(node, nodes[node].platter);
  EXPECT_EQ(reopen(), std::nullopt);
  accept_losses();
  EXPECT_EQ(reopen(), 7);
}

TEST_F(Misgivings, SoDoesAStreamThatIsOpenedWhileTheyStart) {
  for (Node& node : nodes) node.crash();
  for (const NodeId node : {0, 2}) {
    nodes[node].reaches_catalog = false;
    put_back(node, nodes[node].platter);
  }
  for (const NodeId node : {0, 2}) {
    world.run_for(300ms);
    if (node == 2) stream = cluster.create_stream({0, 1, 2});
    nodes[node].reaches_catalog = true;
    nodes[node].read_catalog();
  }
  world.run_for(3s);
  accept_losses();
  EXPECT_EQ(reopen(), 0);
}

TEST_F(Misgivings, AnEarlierRestoreExcusesNoLaterCopy) {
  for (Node& node : nodes) node.crash();
  for (const NodeId node : {1, 2}) put_back(node, nodes[node].platter);
  world.run_for(3s);
  accept_losses();
  ASSERT_EQ(reopen(), 7);
  nodes[0].start();
  ASSERT_TRUE(levels(5s));
  world.run_for(3s);

  world.cuts = {{0, 2}, {1, 2}, {kFirstClient, 2}};
  world.run_for(1s);
  const Platter copy = nodes[0].platter;
  ASSERT_TRUE(append(7));
  producer.reset();
  for (const NodeId node : {0, 1}) nodes[node].crash();
  world.run_for(100ms);
  world.cuts.clear();
  put_back(0, copy);
  EXPECT_EQ(reopen(), std::nullopt);
  nodes[1].start();
  EXPECT_EQ(reopen(), 14);
}

/// The parameter is whether node 2 has met node 0 since.
struct FinishedRestore : Misgivings, testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Meetings, FinishedRestore, testing::Bool());

TEST_P(FinishedRestore, ExcusesNoCopyOfAStreamThatWasOpenedSince) {
  for (Node& node : nodes) node.crash();
  world.run_for(100ms);
  for (const NodeId node : {1, 2}) put_back(node, nodes[node].platter);
  if (GetParam()) nodes[0].start();
  world.run_for(3s);
  world.cuts = {{0, 2}, {1, 2}, {kFirstClient, 2}};
  nodes[0].start();
  world.run_for(1s);
  const Platter copy = nodes[0].platter;
  stream = cluster.create_stream({0, 1, 2});
  ASSERT_TRUE(reopen() && append(14));
  producer.reset();
  for (const NodeId node : {0, 1}) nodes[node].crash();
  world.run_for(100ms);
  world.cuts.clear();
  put_back(0, copy);
  EXPECT_EQ(reopen(), std::nullopt);
  nodes[1].start();
  EXPECT_EQ(reopen(), 14);
}

TEST_F(Misgivings, AMoveToANewDiskExcusesNoCopy) {
  nodes[2].crash();
  nodes[2].disk_is_copy = true;
  put_back_beside_absent_peer();
  expect_to_wait_for_node_1();
}

TEST_F(Misgivings, ABadBatchInTheLastWriteWaitsForItsOtherHolder) {
  damage_last_batch(flip_bit);
  expect_to_wait_for_node_1();
}

TEST_F(Misgivings, SoDoesOneWhoseWholeFrameIsLost) {
  damage_last_batch([](Bytes& segment, size_t offset) {
    std::fill_n(&segment[offset / kDiskBlock * kDiskBlock], kDiskBlock, 0);
  });
  expect_to_wait_for_node_1();
}

TEST_F(Misgivings, TheJournalsLastFrameHoldsNothingThatWasAcknowledged) {
  damage_last_batch([&](Bytes& /*segment*/, size_t /*offset*/) {
    auto& [number, last] = *nodes[0].platter.rbegin();
    last.resize(find_frames(number, Blob(nullptr, last)).back().offset);
  });
  EXPECT_EQ(reopen(), 14);
}

TEST_F(Misgivings, ABadBatchBesideAnEmptyDiskWaitsForAnOperator) {
  damage_last_batch(flip_bit);
  restart_with(1, {});
  EXPECT_EQ(reopen(), std::nullopt);
  EXPECT_EQ(nodes[0].service->status().streams_in_doubt, std::vector{stream});
  for (Node& node : nodes) node.reads = false, node.reread();
  cluster.checkers[stream] = {};
  accept_losses();
  EXPECT_EQ(reopen(), 7);
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
