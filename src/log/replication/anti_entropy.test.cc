#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// A sixth machine is added, while each sync takes so many milliseconds on all but so many nodes.
class SlowMove : public Scenario, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  SlowMove() : Scenario(6, {0, 1, 2, 3, 4}) {}

  void move() {
    for (size_t node = std::get<1>(GetParam()); node < nodes.size(); node++)
      nodes[node].disk->slowness = sync;
    cluster.move_stream(stream, {0, 1, 2, 3, 4, 5});
  }

  const Duration sync = 1ms * std::get<0>(GetParam());
};

TEST_P(SlowMove, CostsOwnersOnlyAFewSyncs) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  ASSERT_TRUE(append(1));
  move();
  const Time start = world.now();
  Duration longest{};
  Duration longest_save{};
  while (!cluster.catalog.at(stream).moving_to.empty() && world.now() - start < 60s) {
    const Time offered = world.now();
    consumer.confirm();
    EXPECT_FALSE(producer->offer(1));
    Time acknowledged = Time::max();
    Time saved = Time::max();
    world.run_until(60s, [&] {
      if (producer->writer.all_acknowledged()) acknowledged = std::min(acknowledged, world.now());
      if (consumer.cursor_writer.all_saved()) saved = std::min(saved, world.now());
      return std::max(acknowledged, saved) != Time::max();
    });
    longest = std::max(longest, std::min(acknowledged, world.now()) - offered);
    longest_save = std::max(longest_save, std::min(saved, world.now()) - offered);
  }
  fmt::print("longest waits: {:.2f} s for a round, {:.2f} s for a cursor\n", to_seconds(longest),
             to_seconds(longest_save));
  // Being told of the move, fencing and writing each wait for the sync under way, and then their own.
  EXPECT_LT(longest, 8 * sync + 100ms);
  EXPECT_LT(longest_save, 8 * sync + 100ms);
  EXPECT_TRUE(cluster.catalog.at(stream).moving_to.empty());
}

TEST_P(SlowMove, EndsWithoutItsOwners) {
  ASSERT_TRUE(append(7));
  producer.reset();
  move();
  EXPECT_TRUE(world.run_until(8 * sync + 2s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
}

INSTANTIATE_TEST_SUITE_P(Syncs, SlowMove,
                         testing::Combine(testing::Values(10, 200, 400, 1000), testing::Values(0, 2)));

/// One batch, and one cursor, every so many milliseconds.
class SteadyStream : public Scenario, public testing::WithParamInterface<int> {
 protected:
  /// Returns the longest that node 2 took to learn of a commit or a release that node 0 had.
  Duration run_for(Duration duration) {
    Duration longest{};
    for (const Time end = world.now() + duration; world.now() < end;) {
      EXPECT_FALSE(producer->offer(1));
      consumer.confirm();
      for (Duration waited{}; waited < 1ms * GetParam(); waited += 10ms) {
        world.run_for(10ms);
        history.emplace_back(world.now(), view(0));
        const StreamView last = view(2);
        while (!history.empty() && history.front().second.committed <= last.committed &&
               history.front().second.released <= last.released)
          history.pop_front();
        if (!history.empty()) longest = std::max(longest, world.now() - history.front().first);
      }
    }
    return longest;
  }

  void SetUp() override {
    ASSERT_TRUE(consumer.saves());
    run_for(10s);
  }

  Consumer consumer{cluster, stream};
  std::deque<std::pair<Time, StreamView>> history;
};

TEST_P(SteadyStream, SeldomMakesItsReplicasSpeak) {
  const uint64_t before = cluster.peer_messages;
  run_for(32s);
  EXPECT_GT(cluster.peer_messages, before);
  EXPECT_LE(cluster.peer_messages - before, 3U * 2 * 5);
}

TEST_P(SteadyStream, KeepsUpAReplicaThatItsOwnersCeaseToReach) {
  cut_off_clients(2);
  EXPECT_LT(run_for(30s), 1300ms);
}

INSTANTIATE_TEST_SUITE_P(Gaps, SteadyStream, testing::Values(20, 200, 1000));

using ManySteadyStreams = Scenario;

TEST_F(ManySteadyStreams, DoNotAllSpeakAtOnceWhenAPeerReturns) {
  constexpr size_t kStreams = 100;
  std::deque<Producer> producers;
  for (size_t i = 0; i < kStreams; ++i)
    ASSERT_TRUE(producers.emplace_back(cluster, cluster.create_stream({0, 1, 2})).reaches(State::kOpen));
  const auto most_messages_in = [&](Duration span) {
    uint64_t most = 0;
    for (; span > 0ms; span -= 100ms) {
      const uint64_t before = cluster.peer_messages;
      for (Producer& each : producers) EXPECT_FALSE(each.offer(1));
      world.run_for(100ms);
      most = std::max(most, cluster.peer_messages - before);
    }
    return most;
  };
  std::deque<Consumer> consumers;
  for (const auto& [id, placement] : cluster.catalog)
    ASSERT_TRUE(consumers.emplace_back(cluster, id).saves());
  world.cuts = {{2, 0}, {0, 2}, {2, 1}, {1, 2}};
  most_messages_in(9s);
  world.cuts.clear();
  const uint64_t most = most_messages_in(2s);
  fmt::print("at most {} messages in 100 ms\n", most);
  EXPECT_GT(most, kStreams / 2);
  EXPECT_LT(most, 2 * kStreams);
}

struct Newcomer : Scenario {
  Newcomer() : Scenario(4) {}
};

TEST_F(Newcomer, TellsTheOtherReplicasOfItsMoveAtOnce) {
  const Placement move{stream + 1, {0, 1, 2}, {0, 3, 2}, cluster.catalog.at(stream).token};
  nodes[3].service->place(stream, move);
  world.run_for(50ms);
  for (const NodeId node : move.replicas)
    EXPECT_EQ(nodes[node].service->placement_version(stream), move.version);
}

TEST_F(Newcomer, ACoordinatorEndsAMoveOnlyWithTheModelOnAMajority) {
  ASSERT_TRUE(append(7));
  producer.reset();
  for (const NodeId node : {0, 3}) nodes[node].lacks_models = true;
  cluster.move_stream(stream, {0, 3, 2});
  const auto has_ended = [&] { return cluster.catalog.at(stream).moving_to.empty(); };
  EXPECT_FALSE(world.run_until(1min, has_ended));
  EXPECT_EQ(nodes[3].service->status().streams_catching_up, 1U);
  nodes[3].lacks_models = false;
  EXPECT_TRUE(world.run_until(10s, has_ended));
  EXPECT_EQ(nodes[3].service->status().streams_catching_up, 0U);
}

TEST_F(Newcomer, AnEmptyStreamMovesThoughItsModelIsLost) {
  producer.reset();
  for (Node& node : nodes) node.lacks_models = true;
  cluster.move_stream(stream, {0, 3, 2});
  EXPECT_TRUE(world.run_until(10s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
  EXPECT_EQ(nodes[3].service->status().streams_catching_up, 0U);
}

TEST_F(Newcomer, AMoveEndsAfterARestartThoughItsProducerIsRefused) {
  ASSERT_TRUE(append(7));
  for (Node& node : nodes) node.room = 0;
  ASSERT_FALSE(append(1));
  cluster.move_stream(stream, {0, 3, 2});
  world.run_for(100ms);  // The writer has followed, and nobody has copied the cursor yet.
  ASSERT_FALSE(cluster.catalog.at(stream).moving_to.empty());
  for (const NodeId node : {0, 1, 2, 3}) restart(node);
  EXPECT_TRUE(world.run_until(10s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
