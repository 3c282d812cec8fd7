// What is sent again on a timer mustn't fill a link that is only slow.

#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class SlowLinks : public Scenario {
 protected:
  SlowLinks() : Scenario(3, {0, 1, 2}, {.segment_bytes = 4 << 20}) {}

  void limit_links(uint64_t bytes_per_s) {
    for (Node& node : nodes) node.link_bytes_per_s = bytes_per_s;
  }
  uint64_t bytes_sent() const {
    return nodes[0].bytes_to_peers + nodes[1].bytes_to_peers + nodes[2].bytes_to_peers;
  }
};

TEST_F(SlowLinks, AWipedNodeCopiesEachRoundAboutOnce) {
  constexpr uint64_t kStreams = 16;
  constexpr uint64_t kBatches = 200;
  constexpr uint64_t kBatchBytes = 10'000;
  for (uint64_t i = 0; i < kStreams; ++i) {
    Producer filler(cluster, cluster.create_stream({0, 1, 2}));
    ASSERT_TRUE(filler.reaches(State::kOpen));
    for (uint64_t batch = 0; batch < kBatches; ++batch) ASSERT_FALSE(filler.offer(7, kBatchBytes));
    ASSERT_TRUE(filler.reaches(State::kOpen));
  }
  limit_links(1'000'000);
  restart_with(2, {});
  world.run_for(1s);
  EXPECT_TRUE(world.run_until(40s, [&] { return nodes[2].is_whole(); })) << "one link needs 32 s";
  EXPECT_LT(bytes_sent(), 1.25 * kStreams * kBatches * kBatchBytes);
}

TEST_F(SlowLinks, ReplicasThatHaveTheCursorDoNotSendItToEachOther) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  consumer.paused_until = Time::max();
  const Epoch epoch = replay_copy(world, nodes[0].platter).replicas.at(stream).votes.cursor.promised;
  const SendRequest send =
      cluster.proposer_options(cluster.add_client([](NodeId, const Reply&) {}), stream).send;
  for (const NodeId node : {0, 1, 2})
    send(node, request(SaveCursor{{epoch, 9}, {{}, Blob(Bytes(kMaxCursorBytes))}}));
  world.run_for(1s);
  ASSERT_EQ(nodes[0].service->cursor(stream).state.size(), kMaxCursorBytes);
  limit_links(1'000'000);
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(append(7));
    world.run_for(500ms);
  }
  EXPECT_LT(bytes_sent(), 20 * kMaxCursorBytes);
}

TEST_F(SlowLinks, ReplicasDoNotChaseABusyConsumersCursor) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  consumer.paused_until = Time::max();
  const Epoch epoch = replay_copy(world, nodes[0].platter).replicas.at(stream).votes.cursor.promised;
  const SendRequest send =
      cluster.proposer_options(cluster.add_client([](NodeId, const Reply&) {}), stream).send;
  limit_links(10'000);
  for (uint64_t sequence = 9; sequence < 500; ++sequence) {
    for (const NodeId node : {0, 1, 2})
      send(node, request(SaveCursor{{epoch, sequence}, {{}, Blob(Bytes(kMaxCursorBytes))}}));
    world.run_for(20ms);
  }
  EXPECT_LT(bytes_sent(), 20 * kMaxCursorBytes);
}

TEST_F(SlowLinks, ANodeThatCopiesAStreamSeldomAsksAboutIt) {
  for (int batch = 0; batch < 200; ++batch) ASSERT_FALSE(producer->offer(7, 10'000));
  ASSERT_TRUE(producer->reaches(State::kOpen));
  limit_links(200'000);
  restart_with(2, {});
  world.run_for(3s);
  const uint64_t responses = world.counters["recovery response"];
  world.run_for(5s);
  ASSERT_FALSE(nodes[2].is_whole());
  EXPECT_LE(world.counters["recovery response"] - responses, 4U);
  EXPECT_TRUE(world.run_until(20s, [&] { return nodes[2].is_whole(); }));
}

TEST_F(SlowLinks, OnlyHeartbeatsGoRoundALinkThatStallsForASecond) {
  for (int batch = 0; batch < 200; ++batch) ASSERT_FALSE(producer->offer(7, 10'000));
  ASSERT_TRUE(producer->reaches(State::kOpen));
  limit_links(200'000);
  restart_with(2, {});
  world.run_for(2s);
  const uint64_t forwarded = world.counters["message forwarded"];
  for (int stream_number = 0; stream_number < 50; ++stream_number) cluster.create_stream({0, 1, 2});
  world.cuts = {{0, 2}, {2, 0}};
  world.run_for(1s);
  EXPECT_LE(world.counters["message forwarded"] - forwarded, 4U * 10);
}

TEST_F(SlowLinks, APeerWhoseLongMessageIsArrivingIsNotSilent) {
  world.cuts = {{0, 2}, {0, 1}};
  for (int tick = 0; tick < 30; ++tick) {
    world.run_for(100ms);
    nodes[2].run([&] { nodes[2].service->on_peer_sending(0); });
  }
  EXPECT_TRUE(nodes[1].service->detector().is_absent(0, world.now()));
  EXPECT_TRUE(nodes[2].service->detector().is_lively(0, world.now()));
}

class CutLinks : public Scenario {
 protected:
  CutLinks() : Scenario(4, {1, 2, 3}) {}
};

TEST_F(CutLinks, AreBridgedByANodeThatKnowsBothEnds) {
  world.cuts = {{1, 3}, {3, 1}, {0, 3}, {0, 1}};
  // Node 0 speaks as one of another cell, which doesn't miss a node that it has never met.
  const Hello hello{.cluster = cluster.info.identity, .hears_you = true};
  for (int beat = 0; beat < 30; ++beat) {
    nodes[1].run([&] { nodes[1].service->receive_from_peer(0, hello); });
    world.run_for(100ms);
  }
  EXPECT_TRUE(nodes[3].service->detector().is_lively(1, world.now()));
}

TEST_F(SlowLinks, ACursorThatGetsNoAnswerIsSentEverLessOften) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  for (const NodeId node : {1, 2}) world.cuts.emplace(node, kFirstClient);
  consumer.confirm();
  world.run_for(5s);
  EXPECT_LE(world.counters["cursor sent"], 3U + 1 + 2 * 10);
  world.cuts.clear();
  EXPECT_TRUE(consumer.saves(1100ms));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
