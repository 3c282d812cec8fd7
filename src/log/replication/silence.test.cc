// When the nodes act for a writer, and when they mustn't.

#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

using SilentWriter = Scenario;

TEST_F(SilentWriter, ANodeThatGetsNoAnswersSealsNoLiveShot) {
  ASSERT_TRUE(append(2));
  world.run_for(1s);
  world.cuts = {{kFirstClient, 0}, {0, 1}, {0, 2}};
  world.run_for(5s);
  world.cuts.clear();
  world.run_for(5s);
  ASSERT_EQ(view(1).end, (Position{2, 0, 2}));
  EXPECT_TRUE(append(1));
}

TEST_F(SilentWriter, ACoordinatorSealsNoLogThatHasGrownSinceItWasIdle) {
  ASSERT_TRUE(append(2));
  const Mark idle = producer->writer.end().mark;
  ASSERT_TRUE(append(1));
  const Mark present = producer->writer.end().mark;
  producer.reset();
  for (const Mark& seen : {idle, present}) {
    std::optional<Writer> coordinator;
    const Endpoint endpoint = cluster.add_client(
        [&](NodeId from, const Reply& reply) { coordinator->receive(from, reply, world.now()); });
    ProposerOptions options = cluster.proposer_options(endpoint, stream);
    options.coordinates_for = replay_copy(world, nodes[0].platter).replicas.at(stream).votes.promised;
    coordinator.emplace(options, world.now()).seal_if_ends_at(seen);
    world.run_for(100ms);
    ASSERT_TRUE(coordinator->all_acknowledged());
    EXPECT_EQ(view(0).committed, seen == idle ? (Position{3, 0, 3}) : (Position{3, 1, 0}));
    cluster.clients.erase(endpoint);
  }
}

TEST_F(SilentWriter, ANodeThatKeepsRestartingDelaysNoSeal) {
  ASSERT_TRUE(append(2));
  producer.reset();
  for (int second = 0; second < 6; ++second) {
    restart(2);
    world.run_for(1s);
  }
  EXPECT_EQ(view(0).committed, (Position{2, 1, 0}));
}

TEST_F(SilentWriter, ANodeThatTurnsClientsAwayIsNoWitnessForASeal) {
  ASSERT_TRUE(append(2));
  producer.reset();
  nodes[2].crash();
  nodes[1].is_shut = true;
  world.run_for(20s);
  nodes[1].is_shut = false;
  world.run_for(1900ms);
  ASSERT_EQ(view(0).end, (Position{2, 0, 2}));
  EXPECT_TRUE(world.run_until(10s, [&] { return view(0).committed == Position{2, 1, 0}; }));
}

TEST_F(SilentWriter, ANodeThatTurnsClientsAwayDelaysNoTailAndNoQuorumsSeal) {
  nodes[2].is_shut = true;
  world.cuts = {{kFirstClient, 2}};
  ASSERT_FALSE(producer->offer(2));
  producer->paused_until = Time::max();
  EXPECT_TRUE(world.run_until(1500ms, [&] { return view(0).committed.round == 2; }));
  EXPECT_TRUE(world.run_until(10s, [&] { return view(0).committed == Position{2, 1, 0}; }));
}

TEST_F(SilentWriter, OneThatWaitsBehindItsClientsOtherStreamsIsNotFencedForAWhile) {
  for (Node& node : nodes) node.other_traffic = [this] { return world.now(); };
  ASSERT_FALSE(producer->offer(2));
  producer->paused_until = Time::max();
  world.run_for(9s);
  EXPECT_EQ(world.counters["coordinator for a writer"], 0U);
  EXPECT_TRUE(world.run_until(3s, [&] { return view(0).committed.round == 2; }));
}

TEST_F(SilentWriter, OneWhoseCommitsAloneGetThroughIsNotSealed) {
  producer.reset();
  std::optional<Writer> writer;
  ProposerOptions options = cluster.proposer_options(
      cluster.add_client([&](NodeId from, const Reply& reply) { writer->receive(from, reply, world.now()); }),
      stream);
  bool appends_wait = false;
  options.send = [&, send = options.send](NodeId to, const Request& request) {
    if (!appends_wait || !std::holds_alternative<Append>(request.body)) send(to, request);
  };
  writer.emplace(options, world.now());
  world.run_for(100ms);
  ASSERT_FALSE(writer->offer(cluster.checkers.at(stream).make_batch(0, {{}, 2, 7}, 100), world.now()));
  world.run_for(100ms);
  appends_wait = true;
  EXPECT_FALSE(world.run_until(20s, [&] {
    writer->tick(world.now());
    return view(0).committed != Position{2, 0, 2};
  }));
}

TEST_F(SilentWriter, ItsShotIsSealedOnDisksThatTakeSecondsToSync) {
  ASSERT_TRUE(append(2));
  for (Node& node : nodes) node.disk->slowness = 2600ms;
  producer.reset();
  EXPECT_TRUE(world.run_until(60s, [&] { return view(0).committed == Position{2, 1, 0}; }));
}

TEST_F(SilentWriter, ItsShotIsSealedOnDisksThatTakeAMinuteToSync) {
  ASSERT_TRUE(append(2));
  for (Node& node : nodes) node.disk->slowness = 60s;
  producer.reset();
  EXPECT_TRUE(world.run_until(3600s, [&] { return view(0).committed == Position{2, 1, 0}; }));
}

/// The first replica, whose turn comes first, can neither take rounds nor copy them.
struct FullReplica : Scenario {
  void fall_behind_and_expect_seal() {
    nodes[0].refusing_until = Time::max();
    nodes[0].disk_room = 0;
    ASSERT_TRUE(append(2));
    producer.reset();
    EXPECT_TRUE(world.run_until(4500ms, [&] { return view(1).committed == Position{4, 1, 0}; }));
    ASSERT_EQ(view(0).end, (Position{2, 0, 2}));

    const uint64_t coordinators = world.counters["coordinator for a writer"];
    world.run_for(20s);
    EXPECT_EQ(world.counters["coordinator for a writer"], coordinators);
    nodes[0].refusing_until = {};
    nodes[0].disk_room = UINT64_MAX;
    EXPECT_TRUE(levels(5s));
  }
};

TEST_F(FullReplica, DelaysNoSeal) {
  ASSERT_TRUE(append(2));
  world.run_for(100ms);
  fall_behind_and_expect_seal();
}

TEST_F(FullReplica, DelaysNoSealWithATailThatItCannotCommit) {
  world.cuts = {{kFirstClient, 1}, {kFirstClient, 2}};
  ASSERT_FALSE(producer->offer(2));
  world.run_for(50ms);
  world.cuts = {{kFirstClient, 0}};
  fall_behind_and_expect_seal();
}

struct HastySeals : Scenario {
  HastySeals() : Scenario(3, {0, 1, 2}, {.seal_after = 100ms}) {}
};

TEST_F(HastySeals, SpareAnIdleProducer) {
  ASSERT_TRUE(append(2));
  world.run_for(10s);
  EXPECT_EQ(view(0).end, (Position{2, 0, 2}));
  producer.reset();
  EXPECT_TRUE(world.run_until(4s, [&] { return view(0).committed == Position{2, 1, 0}; }));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
