#include <ranges>

#include "log/sim/majority.testing.h"
#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

constexpr size_t kBatchBytes = 1000;
constexpr NodeId kReader = 0;
constexpr NodeId kNewcomer = 5;

/// Five replicas, of which none reads unless a test says so.
class ThinEntries : public Scenario {
 protected:
  ThinEntries() : Scenario(6, {0, 1, 2, 3, 4}, {}) {
    for (Node& node : nodes) node.reads = false;
    make_thin(*producer);
  }

  void make_thin(Producer& one) {
    one.shot_length = 1;
    one.writer.send_thin_entries(one.punctuality, 5);
    one.writer.share_commits({kReader}, world.now());
  }
  /// A batch every 10 ms. Returns the longest that one waited for its acknowledgement.
  Duration write(Duration span) {
    std::deque<Time> offered;
    Duration longest{};
    const auto note_acknowledged = [&] {
      const Writer& writer = producer->writer;
      for (; offered.size() > writer.end().position().round - writer.acknowledged().round;
           offered.pop_front())
        longest = std::max(longest, world.now() - offered.front());
      return offered.empty();
    };
    for (int ms = 0; ms < span / 1ms; ++ms) {
      if (ms % 10 == 0) {
        EXPECT_FALSE(producer->offer(1, kBatchBytes));
        offered.push_back(world.now());
      }
      world.run_for(1ms);
      note_acknowledged();
    }
    EXPECT_TRUE(world.run_until(5s, note_acknowledged));
    return longest;
  }
  /// Writes until the replicas that aren't holders have many thin entries, and lets all come to rest.
  void write_and_rest() {
    write(1s);
    world.run_for(500ms);
  }
  std::set<Index> thin_on_disk(NodeId node) {
    const Replayed replayed = replay_copy(world, nodes[node].platter);
    const Replica& replica = replayed.replicas.at(stream);
    std::set<Index> thin;
    for (Index index = replica.first(); index < replica.end(); ++index) {
      if (replica.slot(index).omitted) thin.insert(index);
    }
    return thin;
  }
  /// The replicas, with the three holders of some entry first.
  std::vector<NodeId> holders_first() {
    std::vector<NodeId> replicas = cluster.catalog.at(stream).replicas;
    std::map<Index, std::vector<NodeId>> lackers;
    for (const NodeId node : replicas) {
      for (const Index index : thin_on_disk(node)) lackers[index].push_back(node);
    }
    const auto thinnest = std::ranges::max_element(lackers | std::views::reverse, {},
                                                   [](const auto& entry) { return entry.second.size(); });
    EXPECT_EQ(thinnest->second.size(), 2);
    std::ranges::stable_partition(replicas, [&](NodeId node) { return !contains(thinnest->second, node); });
    return replicas;
  }
  bool reads_all(NodeId node) {
    nodes[node].reads = true;
    return world.run_until(5s, [&] { return nodes[node].has_read_all(stream); }) &&
           view(node).committed >= cluster.checkers.at(stream).end();
  }
  bool votes(NodeId node) {
    return world.run_until(5s, [&] { return nodes[node].is_whole() && !view(node).catching_up; });
  }
};

TEST_F(ThinEntries, GoToTwoOfFiveAndNeverToTheReader) {
  write(10s);
  world.run_for(500ms);
  const Round batches = producer->writer.acknowledged().round;
  uint64_t bytes = 0;
  for (NodeId node = 0; node < 5; ++node) {
    bytes += nodes[node].bytes_received;
    EXPECT_EQ(view(node).committed.round, batches);
    EXPECT_EQ(view(node).held_bytes, view(0).held_bytes) << "bounds count a thin entry whole";
  }
  const double copies = double(bytes) / double(batches * kBatchBytes);
  fmt::print("{:.2f} copies\n", copies);
  EXPECT_LT(copies, 3.6) << "the simulated disks stall often, and each stall is covered";
  EXPECT_TRUE(thin_on_disk(kReader).empty());
  require_bytes_on_majority(cluster);
}

TEST_F(ThinEntries, CoverAHolderThatDies) {
  write_and_rest();
  const std::vector<NodeId> replicas = holders_first();
  for (const NodeId node : {replicas[1], replicas[2]}) nodes[node].crash();
  EXPECT_LT(write(1s), 100ms) << "well before the writer gives up on a silent replica";
  require_bytes_on_majority(cluster);
}

TEST_F(ThinEntries, LeaveAHolderThatKeepsStalling) {
  write_and_rest();
  const NodeId slow = holders_first()[1];
  for (int period = 0; period < 100; ++period)
    world.after(period * 100ms, [&] { nodes[slow].paused_until = world.now() + 40ms; });
  const uint64_t before = nodes[slow].bytes_received;
  write(10s);
  fmt::print("it got {} bytes\n", nodes[slow].bytes_received - before);
  EXPECT_TRUE(producer->punctuality.is_unsteady(slow));
  EXPECT_LT(nodes[slow].bytes_received - before, 1000 * kBatchBytes / 2);
}

TEST_F(ThinEntries, AreFetchedForAReader) {
  write_and_rest();
  const NodeId spare = holders_first().back();
  ASSERT_FALSE(thin_on_disk(spare).empty());
  EXPECT_TRUE(reads_all(spare));
}

TEST_F(ThinEntries, AreFilledWhenAPeerFallsSilent) {
  write_and_rest();
  const std::vector<NodeId> replicas = holders_first();
  ASSERT_FALSE(thin_on_disk(replicas[4]).empty());
  nodes[replicas[0]].crash();
  world.run_for(3s);
  for (const NodeId node : std::span(replicas).subspan(1)) EXPECT_TRUE(thin_on_disk(node).empty());
}

TEST_F(ThinEntries, OutliveEachDiskBeingWipedInTurn) {
  write_and_rest();
  for (const NodeId node : holders_first()) {
    restart_with(node, {});
    ASSERT_TRUE(votes(node));
    EXPECT_TRUE(thin_on_disk(node).empty());
    require_bytes_on_majority(cluster);
  }
}

TEST_F(ThinEntries, AreReadAfterAPowerLossThatOnlyOneHolderSurvives) {
  write_and_rest();
  const std::vector<NodeId> replicas = holders_first();
  for (Node& node : nodes) node.crash();
  for (const NodeId node : std::span(replicas).subspan(2)) nodes[node].start();
  EXPECT_EQ(reopen(), 100);
  EXPECT_TRUE(reads_all(replicas[4]));
}

TEST_F(ThinEntries, StopNoStreamAfterAPowerLossOnDisksThatAreNearlyFull) {
  write_and_rest();
  for (Node& node : nodes) node.disk_room = 0;
  const std::vector<NodeId> replicas = holders_first();
  for (Node& node : nodes) node.crash();
  for (const NodeId node : std::span(replicas).subspan(2)) nodes[node].start();
  EXPECT_TRUE(Consumer(cluster, stream).saves(10s)) << "only a consumer can make room";
}

TEST_F(ThinEntries, HoldUpAMoveButNoBatchUntilTheNewListHasTheirBytes) {
  write_and_rest();
  std::vector<NodeId> heirs = holders_first();
  heirs[0] = kNewcomer;
  for (const NodeId node : std::span(heirs).subspan(3)) nodes[node].disk_room = 0;
  nodes[kNewcomer].disk_room = 0;
  cluster.move_stream(stream, heirs);
  EXPECT_LT(write(3s), 200ms);
  EXPECT_FALSE(cluster.catalog.at(stream).moving_to.empty());
  for (Node& node : nodes) node.disk_room = UINT64_MAX;
  EXPECT_TRUE(world.run_until(5s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
  require_bytes_on_majority(cluster);
}

TEST_F(ThinEntries, CeaseOnceTheStreamHasTooFewReplicas) {
  cluster.move_stream(stream, {0, 1, 2});
  ASSERT_TRUE(world.run_until(5s, [&] { return cluster.catalog.at(stream).moving_to.empty(); }));
  write_and_rest();
  for (const NodeId node : {0, 1, 2}) EXPECT_TRUE(thin_on_disk(node).empty());
}

TEST_F(ThinEntries, AreIgnoredForAStreamThatMayNotHaveThem) {
  for (Node& node : nodes) node.takes_thin = false;
  write_and_rest();
  for (NodeId node = 0; node < 5; ++node) EXPECT_TRUE(thin_on_disk(node).empty());
}

TEST_F(ThinEntries, AreIgnoredUnlessCommitted) {
  ASSERT_TRUE(append(1));
  world.run_for(500ms);
  const Replayed before = replay_copy(world, nodes[1].platter);
  const Replica& replica = before.replicas.at(stream);
  const Mark end = replica.mark_at(replica.end());
  const Entry whole{{{view(1).end, 1, 1}, Blob(Bytes(kBatchBytes))}};
  const Entry thin = without_bytes(whole, end, end.after(whole));
  Append append{.epoch = replica.votes.accepted,
                .after = end,
                .entries = {thin},
                .commit = end.index,
                .end_hash = end.after(whole).hash};
  nodes[1].receive(Endpoint{kFirstClient + 99}, request(append));
  EXPECT_EQ(view(1).end.round, 1);
  append.commit++;
  nodes[1].receive(Endpoint{kFirstClient + 99}, request(append));
  EXPECT_EQ(view(1).end.round, 2);
}

TEST_F(ThinEntries, FailTheirHashInAProgramThatKnowsNone) {
  const Entry whole{{{.rounds = 1}, Blob(Bytes(kBatchBytes))}};
  const Mark after = Mark{}.after(whole);
  const Entry thin = without_bytes(whole, {}, after);
  EXPECT_EQ(Mark{}.after(thin), after);
  EXPECT_NE(Mark{}.after({thin.batch, thin.closes}), after);
  EXPECT_NE((Mark{0, 1}.after(thin)), after);
}

/// No promise covers this. The stream must wait, and then go on with its loss plain to see.
class AllHoldersWiped : public ThinEntries, public testing::WithParamInterface<bool> {};

TEST_P(AllHoldersWiped, WaitsForRecoverWhichDropsWhatNobodyHas) {
  write_and_rest();
  Consumer(cluster, stream).saves();
  producer.reset();
  const std::vector<NodeId> replicas = holders_first();
  for (const NodeId node : std::span(replicas).first(3)) restart_with(node, {});
  const bool restarts_the_rest = GetParam();
  for (const NodeId node : std::span(replicas).subspan(restarts_the_rest ? 3 : 5)) restart(node);
  world.run_for(3s);
  EXPECT_EQ(nodes[replicas[0]].service->status().streams_in_doubt, std::vector{stream});

  accept_losses();
  for (const NodeId node : replicas)
    ASSERT_TRUE(world.run_until(30s, [&] { return nodes[node].is_whole(); }));
  world.run_for(10s);
  for (const NodeId node : replicas) {
    const SavedCursor cursor = nodes[node].service->cursor(stream);
    EXPECT_EQ(view(node).committed.round, 100);
    EXPECT_GT(cursor.progress.position.round, 0);
    EXPECT_EQ(cursor.state.size(), 0);
    EXPECT_EQ(view(node).first_round, cursor.progress.first_needed);
    EXPECT_TRUE(reads_all(node));
  }
}

INSTANTIATE_TEST_SUITE_P(ThinEntries, AllHoldersWiped, testing::Bool());

TEST_F(ThinEntries, AreAllKeptByRecoverWhileAnyDiskHasTheirBytes) {
  write_and_rest();
  producer.reset();
  const std::vector<NodeId> replicas = holders_first();
  ASSERT_EQ(replicas[0], kReader);
  for (const NodeId node : std::span(replicas).subspan(1, 3)) restart_with(node, {});
  world.run_for(3s);
  accept_losses();
  for (const NodeId node : replicas) {
    ASSERT_TRUE(votes(node));
    EXPECT_EQ(view(node).first_round, 0);
    EXPECT_TRUE(reads_all(node));
  }
}

TEST(Punctuality, BlamesANodeThatKeepsStallingUntilItHasLongStopped) {
  Punctuality punctuality;
  Time now;
  const auto answer = [&](Duration span, const std::set<NodeId>& stalling) {
    for (int step = 0; step < span / 10ms; ++step, now += 10ms) {
      for (NodeId node = 0; node < 3; ++node)
        punctuality.note_answer(node, stalling.contains(node) && step % 10 < 2, now);
    }
  };
  answer(3s, {0, 1, 2});
  EXPECT_EQ(punctuality.changes(), 0) << "the client itself stalls";
  answer(3s, {1});
  answer(1s, {});
  EXPECT_TRUE(punctuality.is_unsteady(1));
  EXPECT_FALSE(punctuality.is_unsteady(2));
  answer(5s, {});
  EXPECT_FALSE(punctuality.is_unsteady(1));
}

TEST(Holders, AreSpreadEvenlyBesideTheReader) {
  constexpr int kStreams = 4000;
  std::array<int, 5> held{};
  for (StreamId stream = 1; stream <= kStreams; ++stream) {
    Holders holders(stream);
    holders.choose({0, 1, 2, 3, 4}, 5, {kReader}, {});
    for (NodeId node = 0; node < 5; ++node) held[node] += holders.has(node) ? 1 : 0;
  }
  EXPECT_EQ(held[kReader], kStreams);
  for (NodeId node = 1; node < 5; ++node) EXPECT_NEAR(held[node], kStreams / 2.0, kStreams / 25.0);
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
