#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class ProposerTest : public Scenario {
 protected:
  /// Sends each node a request of the test's own making.
  void send_to_all(const Request& request) {
    const SendRequest send =
        cluster.proposer_options(cluster.add_client([](NodeId, const Reply&) {}), stream).send;
    for (const NodeId node : {0, 1, 2}) send(node, request);
    world.run_for(100ms);
  }
};

/// The parameter is how long the opener runs, in steps of 0.5 ms, before it stops for a while.
struct PausedOpener : ProposerTest, testing::WithParamInterface<int> {};

TEST_P(PausedOpener, NeverEvictsItsSuccessor) {
  ASSERT_TRUE(append(7));
  // Its messages wait in both directions, as they do in a socket.
  std::vector<std::function<void()>> waiting;
  bool paused = false;
  const auto unless_paused = [&](const std::function<void()>& action) {
    paused ? waiting.push_back(action) : action();
  };
  std::optional<Writer> opener;
  ProposerOptions options = cluster.proposer_options(cluster.add_client([&](NodeId from, const Reply& reply) {
    unless_paused([&, from, reply] { opener->receive(from, reply, world.now()); });
  }),
                                                     stream);
  options.identity = UINT64_MAX;  // It would win a tie.
  options.send = [&, send = options.send](NodeId to, const Request& request) {
    unless_paused([=] { send(to, request); });
  };
  opener.emplace(options, world.now());
  world.run_for(GetParam() * 500us);
  paused = true;
  world.run_for(50ms);
  ASSERT_EQ(reopen(), 7U);
  paused = false;
  for (const auto& action : std::exchange(waiting, {})) action();
  for (int i = 0; i < 100; ++i) {
    opener->tick(world.now());
    ASSERT_TRUE(append(1));
  }
  if (opener->state() == State::kOpen)
    std::ignore = opener->offer({{opener->end().position(), 1, 7}}, world.now());
  world.run_for(100ms);
  EXPECT_EQ(opener->state(), State::kSuperseded);
}

INSTANTIATE_TEST_SUITE_P(Moments, PausedOpener, testing::Range(0, 30, 2));

TEST_F(ProposerTest, AnOpenerThatWakesFencesNobodyThroughAReplicaThatMissedItsSuccessor) {
  ASSERT_TRUE(append(7));
  for (const Endpoint other : {Endpoint{0}, Endpoint{1}, kFirstClient}) world.cuts.emplace(other, 2);
  ASSERT_EQ(reopen(), 7U);
  world.cuts.erase({kFirstClient, 2});
  send_to_all(request(Prepare{{.generation = 2, .owner = UINT64_MAX}, /*is_opening=*/true}));
  ASSERT_EQ(replay_copy(world, nodes[2].platter).replicas.at(stream).votes.promised.owner, UINT64_MAX);
  world.cuts.clear();
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(append(7));
    world.run_for(100ms);
  }
  EXPECT_EQ(producer->writer.acknowledged().round, 147U);
}

/// An owner outbids a failed opener of its own generation, in the next one. A successor may have that
/// already.
struct OutbidTooLate : ProposerTest {
  template <class Owner>
  void expect_no_loss(const std::function<bool()>& open_successor) {
    std::optional<Owner> owner;
    Epoch owned;
    ProposerOptions options =
        cluster.proposer_options(cluster.add_client([&](NodeId from, const Reply& reply) {
          if (const auto* promise = std::get_if<Promise>(&reply.body)) owned = promise->epoch;
          if (const auto* claimed = std::get_if<CursorClaimed>(&reply.body)) owned = claimed->epoch;
          owner->receive(from, reply, world.now());
        }),
                                 stream);
    options.identity = UINT64_MAX - 1;  // It wins a tie with its successor, but not with the failed opener.
    owner.emplace(options, world.now());
    world.run_for(100ms);
    ASSERT_TRUE(open_successor());
    world.run_for(100ms);
    const Fenced late{.epoch = owned, .promised = {owned.generation, UINT64_MAX}};
    owner->receive(2, {stream, {}, late}, world.now());
    ASSERT_FALSE(owner->superseded());
    world.run_for(100ms);
    EXPECT_TRUE(owner->superseded());
    EXPECT_FALSE(owner->found_loss());
  }
};

TEST_F(OutbidTooLate, AProducerIsToldOfItsSuccessorAndNotOfALoss) {
  expect_no_loss<Writer>([&] { return reopen().has_value(); });
  EXPECT_TRUE(append(7));
}

TEST_F(OutbidTooLate, SoIsAConsumer) {
  std::optional<Consumer> successor;
  expect_no_loss<CursorWriter>([&] { return successor.emplace(cluster, stream).saves(); });
  successor->confirm();
  EXPECT_TRUE(successor->saves());
}

TEST_F(ProposerTest, TheLastEpochBlocksNoStream) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  for (const Epoch& last : {Epoch{UINT32_MAX, UINT64_MAX}, Epoch{1, UINT64_MAX, UINT32_MAX, UINT32_MAX}}) {
    send_to_all(request(Prepare{last, /*is_opening=*/true}));
    send_to_all(request(Append{last}));
    send_to_all(request(ClaimCursor{last, /*is_opening=*/true}));
    send_to_all(request(SaveCursor{{last}}));
  }
  EXPECT_TRUE(append(7));
  EXPECT_EQ(reopen(), 7U);
  EXPECT_TRUE(Consumer(cluster, stream).saves());
}

TEST_F(ProposerTest, AReplicaThatMissedThousandsOfOwnersStillVotes) {
  producer.reset();
  for (const Endpoint other : {Endpoint{0}, Endpoint{1}, kFirstClient}) world.cuts.emplace(other, 2);
  for (const uint32_t generation : {1000, 2000, 3000})
    send_to_all(request(Prepare{{generation, 1}, /*is_opening=*/true}));
  world.cuts.clear();
  cut_off_clients(0);
  EXPECT_EQ(reopen(), 0U);
}

TEST_F(ProposerTest, AnotherStreamWithTheSameIdIsNotTouched) {
  Placement& placement = cluster.catalog.at(stream);
  const Token token = placement.token++;
  Producer stranger(cluster, stream);
  Consumer strangers_consumer(cluster, stream);
  placement.token = token;
  EXPECT_FALSE(stranger.reaches(State::kOpen));
  EXPECT_FALSE(strangers_consumer.cursor_writer.open());
  EXPECT_TRUE(append(1));
}

TEST_F(ProposerTest, AClientThatKnowsNoTokenIsNotServed) {
  const Token token = std::exchange(cluster.catalog.at(stream).token, 0);
  Producer stranger(cluster, stream);
  cluster.catalog.at(stream).token = token;
  EXPECT_FALSE(stranger.reaches(State::kOpen));
  EXPECT_TRUE(append(1));
}

TEST_F(ProposerTest, OpenersThatGaveUpInAnOutageEndNoLaterOwner) {
  producer.reset();
  ASSERT_TRUE(Consumer(cluster, stream).saves());
  for (const NodeId node : {1, 2}) nodes[node].crash();
  for (int i = 0; i < 5; ++i) {
    const Consumer consumer(cluster, stream);
    ASSERT_FALSE(Producer(cluster, stream).reaches(State::kOpen));
  }
  nodes[0].crash();
  for (const NodeId node : {1, 2}) nodes[node].start();
  ASSERT_EQ(reopen(), 0U);
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  nodes[0].start();
  world.run_for(3s);
  EXPECT_TRUE(append(7));
  consumer.confirm();
  EXPECT_TRUE(consumer.saves());
}

/// The parameter is whether the stream was ever opened before them.
struct DyingOpeners : ProposerTest, testing::WithParamInterface<bool> {
  /// Two replicas get its first so many messages, and only node 0 gets the next, after which it dies.
  template <class Opener>
  void die_while_opening(int messages) {
    std::optional<Opener> opener;
    const Endpoint endpoint = cluster.add_client(
        [&](NodeId from, const Reply& reply) { opener->receive(from, reply, world.now()); });
    ProposerOptions options = cluster.proposer_options(endpoint, stream);
    options.identity = UINT64_MAX - endpoint;  // It would win a tie with a later owner.
    std::map<NodeId, int> left{{0, messages + 1}, {1, messages}};
    options.send = [&, send = options.send](NodeId to, const Request& request) {
      if (left[to]-- > 0) send(to, request);
    };
    opener.emplace(options, world.now());
    world.run_for(50ms);
    cluster.clients.erase(endpoint);
  }
};

TEST_P(DyingOpeners, EndNoLaterOwner) {
  for (int lives = 0; lives < 27; ++lives) {
    SCOPED_TRACE(lives);
    producer.reset();
    stream = cluster.create_stream({0, 1, 2});
    world.run_for(300ms);
    ASSERT_TRUE(!GetParam() || (reopen() && Consumer(cluster, stream).saves()));
    producer.reset();
    world.cuts = {{0, 1}, {0, 2}};
    for (const int messages : {lives % 3, lives / 3 % 3, lives / 9}) {
      die_while_opening<Writer>(messages);
      die_while_opening<CursorWriter>(messages);
    }
    cut_off_clients(0);
    ASSERT_EQ(reopen(), 0U);
    Consumer consumer(cluster, stream);
    ASSERT_TRUE(consumer.saves());
    world.cuts.clear();
    world.run_for(3s);
    ASSERT_EQ(producer->writer.state(), State::kOpen);
    ASSERT_TRUE(append(1));
    consumer.confirm();
    ASSERT_TRUE(consumer.saves());
  }
}

INSTANTIATE_TEST_SUITE_P(Streams, DyingOpeners, testing::Bool());

struct FourNodes : Scenario {
  FourNodes() : Scenario(4) {}
};

TEST_F(FourNodes, AMoveUnderADeadOpenersNameEndsNoOwner) {
  // The opener's promise is in the owner's generation, and the owner is idle, so a node ends the move.
  const SendRequest send =
      cluster.proposer_options(cluster.add_client([](NodeId, const Reply&) {}), stream).send;
  world.cuts = {{0, 1}, {0, 2}};
  send(0, request(Prepare{{.generation = 2, .owner = UINT64_MAX}, /*is_opening=*/true}));
  world.run_for(50ms);
  cut_off_clients(0);
  ASSERT_EQ(reopen(), 0U);
  ASSERT_TRUE(append(7));
  world.run_for(3s);
  world.cuts.clear();
  world.run_for(3s);
  cluster.move_stream(stream, {0, 1, 3});
  ASSERT_TRUE(world.run_until(10s, [&] { return contains(cluster.catalog.at(stream).replicas, 3); }));
  EXPECT_TRUE(append(7));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
