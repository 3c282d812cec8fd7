// Disks go back on every node or most, while clients stay open or another disk keeps what they lost.

#include "base/setting.testing.h"
#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class Restore : public Scenario {
 protected:
  using Scenario::Scenario;

  /// Saves a cursor at that round, which starts a shot.
  bool confirm(Round round) {
    Consumer consumer(cluster, stream);
    if (!consumer.saves(5s)) return false;
    const SavedCursor& saved = consumer.cursor_writer.saved();
    consumer.cursor_writer.save(cluster.checkers.at(stream).make_cursor(saved, {{round, round / 7}, round}),
                                world.now());
    return consumer.saves();
  }
  /// Rounds that differ from those of `append`.
  bool append_others(uint32_t rounds) {
    for (uint32_t i = 0; i < rounds; ++i) EXPECT_FALSE(producer->offer(1, 50));
    return producer->reaches(State::kOpen);
  }
  std::vector<StreamId> doubts(NodeId node) { return nodes[node].service->status().streams_in_doubt; }
  bool all_become_whole() {
    return world.run_until(5s, [&] { return std::ranges::all_of(nodes, &Node::is_whole); });
  }
};

/// A proposer that no checker follows, since it outlives its history.
template <class Kind>
struct Survivor {
  Survivor(Cluster& of, StreamId stream)
      : cluster(of),
        endpoint(of.add_client(
            [this](NodeId from, const Reply& reply) { proposer.receive(from, reply, cluster.world.now()); })),
        proposer(of.proposer_options(endpoint, stream), of.world.now()) {
    run_for(2s);
  }
  ~Survivor() { cluster.clients.erase(endpoint); }

  void run_for(Duration span) {
    cluster.world.run_until(span, [&] { return proposer.tick(cluster.world.now()), false; });
  }

  Cluster& cluster;
  Endpoint endpoint;
  Kind proposer;
};

RoundBatch next_rounds(const Writer& writer, uint32_t rounds) {
  return {{writer.end().position(), rounds, 7}, Blob(Bytes{1})};
}

struct UndoneMove : Scenario {
  UndoneMove() : Scenario(4) {}
};

TEST_F(UndoneMove, ItsProducerIsToldOfItsLoss) {
  ASSERT_TRUE(append(7));
  producer.reset();
  for (Node& node : nodes) node.reads = false;
  const Placement first = cluster.catalog.at(stream);
  const std::vector<Platter> backup = back_up();
  cluster.move_stream(stream, {1, 2, 3});
  ASSERT_TRUE(world.run_until(10s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
  Survivor<Writer> old(cluster, stream);
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(2s);
  ASSERT_EQ(old.proposer.acknowledged().round, 14U);

  cluster.catalog[stream] = first;
  restore(backup);
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  for (int second = 0; second < 5; ++second) {
    old.run_for(1s);
    old.proposer.set_placement(first, world.now());
  }
  EXPECT_TRUE(old.proposer.found_loss());
}

TEST_F(Restore, AProducerFromBeforeItIsToldOfItsLossAndEvictsNobody) {
  producer.reset();
  for (Node& node : nodes) node.reads = false;
  const std::vector<Platter> backup = back_up();
  ASSERT_EQ(reopen(), 0U);
  producer.reset();
  Survivor<Writer> old(cluster, stream);
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(1s);
  restore(backup);
  ASSERT_EQ(reopen(), 0U);
  ASSERT_TRUE(append_others(14));
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(2s);
  EXPECT_TRUE(old.proposer.found_loss());
  EXPECT_TRUE(append(7));
}

TEST_F(Restore, ASealInThePlaceOfALostBatchIsALoss) {
  producer.reset();
  for (Node& node : nodes) node.reads = false;
  Survivor<Writer> old(cluster, stream);
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 2), world.now()));
  old.run_for(1s);
  const std::vector<Platter> backup = back_up();
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 2), world.now()));
  old.run_for(1s);
  ASSERT_EQ(old.proposer.acknowledged().round, 4U);
  restore(backup);
  ASSERT_TRUE(world.run_until(10s, [&] { return view(0).committed == Position{2, 1, 0}; }));
  old.run_for(3s);
  EXPECT_TRUE(old.proposer.found_loss());
}

/// The parameter is whether it saves a cursor afterwards.
struct RestoredConsumer : Restore, testing::WithParamInterface<bool> {};

TEST_P(RestoredConsumer, IsToldThatWhatItReadIsLostAndHidesNoNewRound) {
  Survivor<CursorWriter> old(cluster, stream);
  const std::vector<Platter> backup = back_up();
  ASSERT_TRUE(append(7, 3s));
  old.proposer.note_read(producer->writer.end().mark);
  old.run_for(3s);
  ASSERT_FALSE(old.proposer.superseded());
  producer.reset();
  restore(backup);
  ASSERT_EQ(reopen(), 0U);
  ASSERT_TRUE(append_others(14));
  if (GetParam()) old.proposer.save({{{7, 1}, 7}}, world.now());
  old.run_for(3s);
  EXPECT_TRUE(old.proposer.found_loss());
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(nodes[node].service->cursor(stream), SavedCursor{});
}

INSTANTIATE_TEST_SUITE_P(Saves, RestoredConsumer, testing::Bool());

TEST_F(Restore, AConsumerThatReadFromTheFastestReplicaIsToldOfNoLoss) {
  Survivor<CursorWriter> consumer(cluster, stream);
  world.cuts = {{kFirstClient, 2}, {0, 2}, {1, 2}};
  ASSERT_TRUE(append(7));
  consumer.proposer.note_read(producer->writer.end().mark);
  nodes[0].crash();
  world.cuts.clear();
  consumer.proposer.save({{{7, 1}, 7}}, world.now());
  consumer.run_for(3s);
  EXPECT_FALSE(consumer.proposer.superseded());
  EXPECT_TRUE(consumer.proposer.all_saved());
}

TEST_F(Restore, OneReplicaThatMissedItsOpeningAndOneThatLagsTellAConsumerOfNoLoss) {
  world.cuts = {{0, 1}, {1, 0}, {0, 2}, {2, 0}, {1, 2}, {2, 1}};
  cut_off_clients(1);
  Survivor<CursorWriter> consumer(cluster, stream);
  world.cuts.erase({kFirstClient, 1});
  cut_off_clients(2);
  ASSERT_TRUE(append(7));
  consumer.proposer.note_read(producer->writer.end().mark);
  producer.reset();
  world.cuts.erase({kFirstClient, 2});
  cut_off_clients(0);
  consumer.proposer.save({{{7, 1}, 7}}, world.now());
  consumer.run_for(3s);
  world.cuts.clear();
  consumer.run_for(3s);
  EXPECT_FALSE(consumer.proposer.superseded());
  EXPECT_TRUE(consumer.proposer.all_saved());
}

/// Nodes 0 and 1 go back unnoticed and resume, while node 2 is away with a log that is trimmed past their
/// end.
class BriefRollback : public Restore {
 protected:
  void SetUp() override {
    ASSERT_TRUE(append(7));
    world.run_for(1s);
    const std::vector<Platter> copies{nodes[0].platter, nodes[1].platter};
    world.cuts = {{0, 2}, {1, 2}};  // It witnesses no later stamp.
    ASSERT_TRUE(append(35));
    ASSERT_TRUE(confirm(42));
    world.run_for(500ms);
    producer.reset();
    restore(copies);
    world.cuts.clear();
    world.run_for(3s);
  }

  void node_2_returns() {
    nodes[2].start();
    world.run_for(3s);
  }
  void expect_everywhere(Round first, Round end) {
    ASSERT_TRUE(all_become_whole());
    world.run_for(1s);
    for (const NodeId node : {0, 1, 2}) {
      EXPECT_EQ(view(node).committed.round, end);
      EXPECT_EQ(view(node).first_round, first);
      EXPECT_EQ(nodes[node].service->cursor(stream).progress.position.round, first);
    }
  }
};

TEST_F(BriefRollback, MendsItselfIfNobodyHasUsedTheStreamSince) {
  node_2_returns();
  expect_everywhere(42, 42);
}

TEST_F(BriefRollback, KeepsTheRoundsThatWereAcknowledgedSince) {
  ASSERT_EQ(reopen(), 7U);
  ASSERT_TRUE(append_others(7));
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(confirm(7));  // This cursor's version is now the greater.
  node_2_returns();
  EXPECT_EQ(doubts(2), std::vector{stream});
  ASSERT_TRUE(append(7));
  accept_losses();
  expect_everywhere(7, 21);
  EXPECT_EQ(world.counters["journal copied aside"], 1U);
}

TEST_F(BriefRollback, LeavesNoCursorBeforeTheStreamsStart) {
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(confirm(7));
  node_2_returns();
  EXPECT_EQ(doubts(2), std::vector{stream});
  accept_losses();
  expect_everywhere(42, 42);
}

TEST_F(Restore, AReleaseWhoseCursorIsLostEverywhereIsReportedAndBecomesTheCursor) {
  ASSERT_TRUE(append(14));
  ASSERT_TRUE(levels());
  for (Node& node : nodes) node.reads = false;
  Summary had_the_cursor = replay_copy(world, nodes[0].platter).replicas.at(stream).summary();
  had_the_cursor.released = {{7, 1}, 7};
  nodes[2].receive(NodeId{0}, PeerMessage(Gossip{stream, had_the_cursor}));
  world.run_for(3s);
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(doubts(node), std::vector{stream});
  accept_losses();
  ASSERT_TRUE(all_become_whole());
  world.run_for(3s);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_TRUE(nodes[node].is_whole());
    EXPECT_EQ(nodes[node].service->cursor(stream).progress, (Progress{{7, 1}, 7}));
    EXPECT_EQ(view(node).committed.round, 14U);
  }
}

TEST_F(Restore, TheHistoryThatIsGivenUpIsKeptAside) {
  const std::vector<Platter> backup = back_up();
  ASSERT_TRUE(append(7, 3s));
  producer.reset();
  world.run_for(1s);
  const Platter other_history = nodes[2].platter;
  restore(backup);
  ASSERT_EQ(reopen(), 0U);
  ASSERT_TRUE(append_others(14));
  world.run_for(1s);
  restart_with(2, other_history);
  ASSERT_TRUE(all_become_whole());
  EXPECT_EQ(view(2).committed.round, 14U);
  EXPECT_EQ(world.counters["journal copied aside"], 1U);
}

TEST_F(Restore, BlankReplicasThatARecoveryListsDoNotOutvoteTheIntactOne) {
  ASSERT_TRUE(append(7));
  producer.reset();
  world.run_for(100ms);
  // Two nodes start empty, and find a catalog from before the stream.
  nodes[0].reaches_catalog = false;
  const auto record = cluster.catalog.extract(stream);
  cluster.revision = stream - 1;
  for (const NodeId node : {1, 2}) restart_with(node, {});
  world.run_for(1s);
  cluster.catalog[stream] = record.mapped();
  cluster.info.recovered_until = cluster.revision = 100;
  for (const NodeId node : {1, 2}) nodes[node].read_catalog();
  cut_off_clients(0);
  EXPECT_EQ(reopen(), std::nullopt);
  accept_losses();
  EXPECT_EQ(reopen(), 7U);
}

/// Nodes 0 and 1 go back to round 7 while node 2 is away, and the stream goes on with other rounds.
class TwoHistories : public Restore {
 protected:
  using Restore::Restore;

  void SetUp() override {
    for (Node& node : nodes) node.reads = false;
    producer.reset();
    write(1, 7);
    backup = back_up();
    backup.pop_back();
  }

  /// No two batches are alike.
  void write(int batches, uint32_t rounds) {
    ASSERT_TRUE(reopen());
    for (int i = 0; i < batches; ++i) ASSERT_FALSE(producer->offer(rounds, ++bytes));
    ASSERT_TRUE(producer->reaches(State::kOpen));
    producer.reset();
    world.run_for(1s);
  }
  void node_2_returns() {
    nodes[2].start();
    world.run_for(3s);
    for (int orders = 0; orders < 3; ++orders) {
      accept_losses();
      world.run_for(1s);
    }
    ASSERT_TRUE(all_become_whole());
  }
  /// One that outranks the other history's producers.
  Survivor<Writer> late_producer() {
    for (int openings = 0; openings < 3; ++openings) write(0, 7);
    return {cluster, stream};
  }
  Epoch promised_on(NodeId node) {
    return replay_copy(world, nodes[node].platter).replicas.at(stream).votes.promised;
  }
  /// Whether all replicas turn away that owner's next bid. Producers of 0.2.0 go on from any log that is long
  /// enough.
  bool is_disowned(Epoch epoch) {
    size_t denials = 0;
    const Endpoint client = cluster.add_client(
        [&](NodeId, const Reply& reply) { denials += std::holds_alternative<NotHere>(reply.body) ? 1 : 0; });
    epoch.attempt++;
    epoch.proposer = 0;
    for (Node& node : nodes) node.receive(client, request(Prepare{epoch}));
    world.run_for(1s);
    cluster.clients.erase(client);
    return denials == nodes.size();
  }

  std::vector<Platter> backup;
  size_t bytes = 0;
};

TEST_F(TwoHistories, AProducerGetsNoAcknowledgementForTheOthersDiscardedRounds) {
  Survivor<Writer> old = late_producer();
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(3s);
  restore(backup);
  write(9, 7);
  ASSERT_TRUE(confirm(70));
  node_2_returns();
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(3s);
  EXPECT_EQ(old.proposer.acknowledged().round, 14U);
  EXPECT_TRUE(old.proposer.found_loss());
}

TEST_F(TwoHistories, NorDoesAProducerThatComparesNoMarks) {
  Survivor<Writer> old = late_producer();
  cluster.clients[old.endpoint] = [&](NodeId from, Reply reply) {
    if (auto* const appended = std::get_if<Appended>(&reply.body)) appended->held_hash.reset();
    old.proposer.receive(from, reply, world.now());
  };
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(3s);
  restore(backup);
  write(9, 7);
  ASSERT_TRUE(confirm(70));
  node_2_returns();
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(3s);
  EXPECT_EQ(old.proposer.acknowledged().round, 14U);
}

/// The parameter is whether it seals at once.
struct OutlivingProducer : TwoHistories, testing::WithParamInterface<bool> {};

TEST_P(OutlivingProducer, DoesNotGoOnFromTheOtherHistory) {
  Survivor<Writer> old = late_producer();
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  old.run_for(3s);
  restore(backup);
  write(9, 7);
  node_2_returns();
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  if (GetParam()) old.proposer.seal(world.now());
  old.run_for(3s);
  EXPECT_EQ(old.proposer.acknowledged().round, 14U);
  EXPECT_TRUE(old.proposer.found_loss());
}

INSTANTIATE_TEST_SUITE_P(Seals, OutlivingProducer, testing::Bool());

TEST_F(TwoHistories, AProducerOnTheOldDisksTakesNoReturningRoundsForItsOwn) {
  write(3, 7);
  restore(backup);
  Survivor<Writer> fresh = late_producer();
  ASSERT_EQ(fresh.proposer.state(), State::kOpen);
  node_2_returns();
  ASSERT_EQ(view(0).committed.round, 28U);
  ASSERT_FALSE(fresh.proposer.offer(next_rounds(fresh.proposer, 7), world.now()));
  fresh.run_for(3s);
  EXPECT_EQ(fresh.proposer.acknowledged().round, 7U);
  EXPECT_TRUE(fresh.proposer.found_loss());
}

/// The parameter is how many batches the dropped history has of its own.
struct KeptHistory : TwoHistories, testing::WithParamInterface<int> {};

TEST_P(KeptHistory, KeepsItsClientsAndKnowsNoneOfTheOthers) {
  write(GetParam(), 7);
  const Survivor<Writer> old = late_producer();
  for (int openings = 0; openings < 4; ++openings) ASSERT_TRUE(Consumer(cluster, stream).saves());
  const Epoch dropped = promised_on(2);
  restore(backup);
  write(3, 7);
  ASSERT_TRUE(reopen());
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  node_2_returns();
  EXPECT_TRUE(is_disowned(dropped));
  ASSERT_FALSE(producer->writer.superseded());
  EXPECT_TRUE(append(7, 5s));
  consumer.confirm();
  EXPECT_TRUE(consumer.saves(5s));
}

TEST_P(KeptHistory, KnowsNoProducerThatOpenedOnTheOldDisks) {
  write(3, 7);
  restore(backup);
  write(GetParam(), 7);
  const Survivor<Writer> fresh = late_producer();
  const Epoch dropped = promised_on(0);
  node_2_returns();
  EXPECT_TRUE(is_disowned(dropped));
}

TEST_P(KeptHistory, KeepsItsProducerIfALongerOneShowsAndIsLost) {
  write(3, 7);
  restore(backup);
  write(GetParam(), 7);
  ASSERT_TRUE(reopen());
  nodes[2].start();
  world.run_for(3s);
  restart_with(2, {});
  node_2_returns();
  EXPECT_TRUE(append(7, 5s));
}

INSTANTIATE_TEST_SUITE_P(Forks, KeptHistory, testing::Values(0, 1));

/// Four of five are put back. The parameters are how many batches the dropped history has of its own, how
/// many the kept one has, and whether the four have each restarted when the fifth returns.
struct OrderedRestore : TwoHistories, testing::WithParamInterface<std::tuple<int, int, bool>> {
  OrderedRestore() : TwoHistories(5, {0, 1, 2, 3, 4}) {}
};

TEST_P(OrderedRestore, KeepsItsClientsAndKnowsNoneOfTheOthers) {
  const auto [dropped_batches, kept_batches, restarts] = GetParam();
  write(dropped_batches, 7);
  const Survivor<Writer> old = late_producer();
  for (int openings = 0; openings < 4; ++openings) ASSERT_TRUE(Consumer(cluster, stream).saves());
  const Epoch dropped = promised_on(4);
  restore({});
  for (const NodeId node : {0, 1, 2, 3}) {
    nodes[node].disk_is_copy = true;
    restart_with(node, backup[node]);
  }
  world.run_for(5s);
  ASSERT_EQ(doubts(0), std::vector{stream});
  accept_losses();
  write(kept_batches, 7);
  ASSERT_TRUE(reopen());
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves());
  for (NodeId node = 0; restarts && node < 4; ++node) {
    nodes[node].crash();
    nodes[node].disk_is_copy = false;
    nodes[node].start();
    world.run_for(5s);
  }
  nodes[4].start();
  for (int orders = 0; orders < 3; ++orders) {
    world.run_for(3s);
    accept_losses();
  }
  ASSERT_TRUE(all_become_whole());
  world.run_for(10s);
  EXPECT_TRUE(is_disowned(dropped));
  ASSERT_FALSE(producer->writer.superseded());
  EXPECT_TRUE(append(7, 5s));
  consumer.confirm();
  EXPECT_TRUE(consumer.saves(5s));
}

INSTANTIATE_TEST_SUITE_P(Cases, OrderedRestore,
                         testing::Values(std::tuple(0, 0, false), std::tuple(0, 3, false),
                                         std::tuple(1, 3, false), std::tuple(0, 3, true),
                                         std::tuple(1, 3, true), std::tuple(0, 0, true)));

struct RolledBackFour : TwoHistories {
  RolledBackFour() : TwoHistories(5, {0, 1, 2, 3, 4}) {}
};

TEST_F(RolledBackFour, DISABLED_KeepTheirProducerThoughOneIsAwayWhenTheFifthReturns) {
  for (int openings = 0; openings < 4; ++openings) write(0, 7);
  restore(backup);
  write(3, 7);
  ASSERT_TRUE(reopen());
  world.run_for(2s);
  nodes[3].crash();
  nodes[4].start();
  world.run_for(8s);
  nodes[3].start();
  for (int orders = 0; orders < 3; ++orders) {
    world.run_for(3s);
    accept_losses();
  }
  ASSERT_TRUE(all_become_whole());
  EXPECT_TRUE(append(7, 5s));
  EXPECT_FALSE(producer->writer.superseded());
}

TEST_F(TwoHistories, TheCursorOfFewLargeBatchesHidesNoRoundsOfManySmallOnes) {
  write(1, 56);
  for (const Round round : {14, 28, 42, 56}) ASSERT_TRUE(confirm(round));
  world.run_for(1s);
  restore(backup);
  write(9, 7);
  ASSERT_TRUE(confirm(28));
  node_2_returns();
  world.run_for(3s);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(view(node).committed.round, 70U);
    EXPECT_EQ(view(node).first_round, 28U);
    EXPECT_EQ(nodes[node].service->cursor(stream).progress.position.round, 28U);
  }
  EXPECT_EQ(world.counters["journal copied aside"], 1U);
}

TEST_F(TwoHistories, AReplicaThatHasYieldedTakesNoCursorFromOneThatHasYetTo) {
  write(9, 7);
  restore(backup);
  write(3, 7);
  ASSERT_TRUE(confirm(21));
  nodes[2].start();
  world.run_for(3s);
  for (const NodeId node : {0, 2}) nodes[node].run([&] { nodes[node].service->accept_losses(); });
  world.run_for(1s);
  node_2_returns();
  world.run_for(3s);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(view(node).committed.round, 70U);
    EXPECT_EQ(view(node).first_round, 0U);
    EXPECT_EQ(nodes[node].service->cursor(stream).progress, Progress{});
  }
}

TEST_F(TwoHistories, AReplicaThatHasYieldedVotesOnlyWithTheKeptCursor) {
  write(200, 7);
  ASSERT_TRUE(confirm(14));
  restore(backup);
  write(3, 7);
  nodes[2].start();
  world.run_for(3s);
  accept_losses();
  ASSERT_TRUE(world.run_until(5s, [&] { return !view(0).catching_up; }));
  EXPECT_EQ(nodes[0].service->cursor(stream).progress.position.round, 14U);
}

TEST_F(TwoHistories, AReplicaThatStoppedBeforeItCaughtUpBringsNoCursorOfRoundsThatItLacks) {
  nodes[2].crash();
  write(8, 7);
  ASSERT_TRUE(confirm(56));
  world.run_for(1s);
  nodes[1].crash();
  nodes[2].start();
  world.run_for(300ms);
  ASSERT_EQ(view(2).end.round, 7U);
  restore(backup);
  write(9, 7);
  node_2_returns();
  world.run_for(3s);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(view(node).committed.round, 70U);
    EXPECT_EQ(view(node).first_round, 0U);
    EXPECT_EQ(nodes[node].service->cursor(stream).progress, Progress{});
  }
}

/// Node 2 keeps its vote, but misses rounds 7 to 63, which the others then lose.
class LaggingReplica : public TwoHistories {
 protected:
  /// Returns the mark of those rounds. Afterwards it hears clients again, but no peer.
  Mark miss_rounds() {
    world.run_for(3s);
    EXPECT_FALSE(view(2).catching_up);
    world.cuts = {{kFirstClient, 2}, {0, 2}, {1, 2}, {2, 0}, {2, 1}};
    write(7, 7);
    Survivor<Writer> last(cluster, stream);
    EXPECT_FALSE(last.proposer.offer(next_rounds(last.proposer, 7), world.now()));
    last.run_for(1s);
    world.cuts.erase({kFirstClient, 2});
    EXPECT_EQ(view(2).end.round, 7U);
    return last.proposer.end().mark;
  }
  void confirm_all(const Mark& read, Round round = 63) {
    Survivor<CursorWriter> consumer(cluster, stream);
    consumer.proposer.note_read(read);
    consumer.proposer.save({{{round, round / 7}, round}}, world.now());
    consumer.run_for(3s);
    ASSERT_TRUE(consumer.proposer.all_saved());
  }
  void expect_other_history_stays_unread() {
    restore(backup);
    world.cuts.clear();
    write(9, 7);
    node_2_returns();
    world.run_for(3s);
    for (const NodeId node : {0, 1, 2}) {
      EXPECT_EQ(view(node).committed.round, 70U);
      EXPECT_LE(view(node).first_round, 7U);
      EXPECT_LE(nodes[node].service->cursor(stream).progress.position.round, 7U);
    }
  }
};

TEST_F(LaggingReplica, BringsNoConsumersReleaseToAnotherHistory) {
  confirm_all(miss_rounds());
  expect_other_history_stays_unread();
}

TEST_F(LaggingReplica, BringsNoCursorOfAnEarlierReleasesConsumerToAnotherHistory) {
  miss_rounds();
  confirm_all({});
  expect_other_history_stays_unread();
}

TEST_F(LaggingReplica, BringsNoCursorOfItsUncommittedTailToAnotherHistory) {
  Mark read;
  {
    Survivor<Writer> last(cluster, stream);
    last.run_for(3s);
    ASSERT_FALSE(last.proposer.offer(next_rounds(last.proposer, 7), world.now()));
    world.cuts = {{kFirstClient, 2}, {0, 2}, {1, 2}, {2, 0}, {2, 1}};
    last.run_for(1s);
    read = last.proposer.end().mark;
  }
  world.cuts.erase({kFirstClient, 2});
  ASSERT_EQ(view(2).end.round, 14U);
  ASSERT_EQ(view(2).committed.round, 7U);
  confirm_all(read, 14);
  expect_other_history_stays_unread();
}

TEST_F(LaggingReplica, BringsNoPositionToAnotherHistoryThoughItsDiskWasFull) {
  const Mark read = miss_rounds();
  nodes[2].disk_room = 0;
  world.cuts.clear();
  confirm_all(read);
  ASSERT_EQ(view(2).end.round, 7U);
  EXPECT_EQ(view(2).held_bytes, 0U) << "it must still make room";
  nodes[2].crash();
  nodes[2].disk_room = UINT64_MAX;
  expect_other_history_stays_unread();
  EXPECT_EQ(view(2).first_round, 0U) << "the cursor that is left needs what it had discarded";
}

/// Node 2's full disk has discarded its rounds for a cursor that it never took, and which the others then
/// lose.
class FreedRounds : public TwoHistories, public testing::WithParamInterface<uint32_t> {
 protected:
  /// Returns the end of those rounds, which may be in mid-shot.
  Round fall_behind() {
    write(1, GetParam());
    world.run_for(3s);
    nodes[2].disk_room = 0;
    world.cuts = {{kFirstClient, 2}};
    write(1, 56 - GetParam());
    EXPECT_TRUE(confirm(63));
    world.run_for(3s);
    EXPECT_EQ(view(2).first_round, 7 + GetParam());
    EXPECT_EQ(nodes[2].service->cursor(stream).progress, Progress{});
    world.cuts.clear();
    nodes[2].disk_room = UINT64_MAX;
    return view(2).end.round;
  }
  void expect_readable_from(Round round) {
    for (const NodeId node : {0, 1, 2}) {
      EXPECT_EQ(view(node).first_round, round);
      EXPECT_EQ(view(node).committed, view(0).committed);
      const Progress progress = nodes[node].service->cursor(stream).progress;
      EXPECT_EQ(progress.first_needed, round);
      EXPECT_EQ(progress.position.round, round);
      EXPECT_EQ(progress.position.round_in_shot, 0U);
    }
  }
};

TEST_P(FreedRounds, AreFollowedByTheCursorOnceThereIsRoom) {
  fall_behind();
  world.run_for(3s);
  ASSERT_TRUE(all_become_whole());
  expect_readable_from(63);
}

TEST_P(FreedRounds, LeaveNoCursorOfOldDisksBehindTheLog) {
  const Round end = fall_behind();
  restore(backup);
  write(0, 7);
  node_2_returns();
  expect_readable_from(end);
  EXPECT_EQ(reopen(), end);
}

TEST_P(FreedRounds, GiveTheCursorItsPlaceIfNoOtherDiskIsLeft) {
  const Round end = fall_behind();
  restore({{}, {}});
  node_2_returns();
  expect_readable_from(end);
  EXPECT_EQ(reopen(), end);
}

INSTANTIATE_TEST_SUITE_P(, FreedRounds, testing::Values(7, 10));

TEST_F(TwoHistories, NoReplicaServesAConsumerOfTheOtherHistory) {
  write(1, 56);
  ASSERT_TRUE(confirm(56));
  const Mark read = Survivor<CursorWriter>(cluster, stream).proposer.read();
  EXPECT_TRUE(nodes[0].service->reaches(stream, read));
  restore(backup);
  write(9, 7);
  EXPECT_FALSE(nodes[0].service->reaches(stream, read));
  ASSERT_TRUE(confirm(28));
  EXPECT_FALSE(nodes[0].service->reaches(stream, read));
}

TEST_F(Restore, AConsumerThatHasReadOnFromAnEarlierReleaseIsToldOfNoLoss) {
  Survivor<CursorWriter> consumer(cluster, stream);
  ASSERT_TRUE(append(7, 3s));
  consumer.proposer.note_read(producer->writer.end().mark);
  ASSERT_TRUE(append(7));
  consumer.proposer.note_read({});
  consumer.proposer.save({{{14, 2}, 14}}, world.now());
  consumer.run_for(5s);
  EXPECT_EQ(view(0).first_round, 14U);
  EXPECT_FALSE(consumer.proposer.superseded());
}

TEST_F(TwoHistories, ARunningReplicaLetsNoProducerReplaceItsAcknowledgedTail) {
  Survivor<Writer> old(cluster, stream);
  old.run_for(3s);
  ASSERT_FALSE(old.proposer.offer(next_rounds(old.proposer, 7), world.now()));
  world.cuts = {{kFirstClient, 2}, {0, 2}, {1, 2}, {2, 0}, {2, 1}};
  old.run_for(1s);
  ASSERT_EQ(old.proposer.acknowledged().round, 14U);
  ASSERT_EQ(view(2).end.round, 14U);
  ASSERT_EQ(view(2).committed.round, 7U);

  for (const NodeId node : {0, 1}) nodes[node].crash();
  world.run_for(100ms);
  for (const NodeId node : {0, 1}) restart_with(node, backup[node]);
  world.run_for(10s);
  world.cuts = {{2, kFirstClient}, {0, 2}, {1, 2}, {2, 0}, {2, 1}};  // Its promise comes too late.
  for (const int batches : {0, 2}) write(batches, 7);
  world.cuts.clear();
  node_2_returns();
  EXPECT_EQ(view(2).committed.round, 21U);
  EXPECT_EQ(world.counters["journal copied aside"], 1U);
}

struct MissedOpenings : Scenario {
  MissedOpenings() : Scenario(5, {0, 1, 2, 3, 4}) {}
};

TEST_F(MissedOpenings, LetNoReplicaDisownALiveProducerOfItsOwnHistory) {
  ASSERT_TRUE(append(7) && levels());
  std::vector<Platter> backup = back_up();
  backup.pop_back();
  for (int openings = 0; openings < 3; ++openings) ASSERT_TRUE(reopen());
  producer.reset();
  world.run_for(3s);
  restore(backup);
  world.run_for(3s);
  ASSERT_TRUE(reopen() && append(7));
  world.run_for(3s);
  nodes[0].crash();
  for (int openings = 0; openings < 5; ++openings) ASSERT_TRUE(reopen());
  for (const NodeId node : {1, 2, 3}) world.cuts.insert({{0, node}, {node, 0}});  // So it meets node 4 first.
  for (const NodeId node : {4, 0}) {
    nodes[node].start();
    world.run_for(3s);
  }
  world.cuts.clear();
  world.run_for(3s);
  accept_losses();
  world.run_for(10s);
  ASSERT_FALSE(producer->writer.superseded());
  EXPECT_TRUE(append(7, 5s));
}

struct LongAbsence : Scenario {
  LongAbsence() : Scenario(5, {0, 1, 2, 3, 4}) {}

  void SetUp() override {
    for (Node& node : nodes) node.reads = false;
    ASSERT_TRUE(append(7));
    world.run_for(1s);
  }
  void expect_no_report_after_disks_are_lost_one_at_a_time() {
    nodes[0].crash();
    for (int power_losses = 0; power_losses < 10; ++power_losses) {
      for (const NodeId node : {1, 2, 3, 4}) restart(node);
      ASSERT_TRUE(reopen());
      ASSERT_TRUE(append(7));
      world.run_for(3s);
    }
    release_and_lose_disks({1, 2, 3});
    expect_no_report_on_return();
  }
  void release_and_lose_disks(const std::vector<NodeId>& losers) {
    Survivor<CursorWriter> consumer(cluster, stream);
    consumer.proposer.save({{{70, 10}, 70}}, world.now());
    consumer.run_for(3s);
    for (const NodeId node : losers) {
      restart_with(node, {});
      world.run_for(5s);
      ASSERT_FALSE(view(node).catching_up);
    }
  }
  void expect_no_report_on_return() {
    nodes[0].start();
    world.run_for(10s);
    for (const NodeId node : {0, 1, 2, 3, 4}) {
      ASSERT_FALSE(view(node).catching_up);
      ASSERT_EQ(view(node).committed, producer->writer.acknowledged());
    }
    EXPECT_TRUE(nodes[0].service->status().given_up.listed.empty());
  }
};

TEST_F(LongAbsence, EndsInNoReportIfDisksWereLostOneAtATime) {
  expect_no_report_after_disks_are_lost_one_at_a_time();
}

TEST_F(LongAbsence, EndsInNoReportIfTheOthersResumedWithItsTail) {
  for (const NodeId node : {0, 1, 2, 3, 4}) world.cuts.emplace(node, kFirstClient);
  ASSERT_FALSE(append(7, 50ms));
  ASSERT_EQ(view(0).end.round, view(0).committed.round + 7);
  producer.reset();
  for (Node& node : nodes) node.crash();
  world.cuts.clear();
  for (const NodeId node : {1, 2, 3, 4}) nodes[node].start();
  ASSERT_EQ(reopen(), 14U);
  ASSERT_TRUE(append(63, 5s));
  release_and_lose_disks({1, 2, 3});
  expect_no_report_on_return();
}

TEST_F(LongAbsence, AVoterThatOnlyHearsOfAResumptionCanVouchForTheAbsent) {
  for (const NodeId node : {0, 1, 2}) nodes[node].crash();
  nodes[2].start();  // It resumes beside the two that are still voters.
  ASSERT_TRUE(reopen() && append(7));
  world.run_for(10s);
  const auto replica_of = [&](NodeId node) {
    return std::move(replay_copy(world, nodes[node].platter).replicas.at(stream));
  };
  ASSERT_NE(replica_of(4).votes.resumption, replica_of(0).votes.resumption);
  EXPECT_TRUE(replica_of(0).is_continued_by(replica_of(4).full_summary()));
}

struct UnheardResumption : LongAbsence {
  void SetUp() override {
    LongAbsence::SetUp();
    for (Node& node : nodes) node.crash();
    for (const NodeId node : {0, 1, 2}) nodes[node].start();
    nodes[0].link_bytes_per_s = 1000;  // So it is the last to vote.
    ASSERT_TRUE(world.run_until(60s, [&] { return nodes[0].is_whole(); }));
    nodes[0].link_bytes_per_s = 0;
  }
  void expect_no_report_after_power_loss() {
    for (Node& node : nodes) node.crash();
    world.run_for(30s);
    expect_no_report_after_disks_are_lost_one_at_a_time();
  }
};

TEST_F(UnheardResumption, EndsInNoReport) { expect_no_report_after_power_loss(); }

/// A known issue: journal/bugs/recovery/bug-a_returning_replica_reports_no_false_loss.md.
TEST_F(UnheardResumption, DISABLED_EndsInNoReportThoughRoundsCameUnderIt) {
  ASSERT_TRUE(reopen() && append(7));
  if (setting("CONTROL", 0) != 0) world.run_for(30s);
  expect_no_report_after_power_loss();
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
