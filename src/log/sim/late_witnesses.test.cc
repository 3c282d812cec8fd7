// A replica meets a stream that has resumed without it, before it has heard all the others.

#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class LateWitnesses : public Scenario {
 protected:
  LateWitnesses() : Scenario(5, {0, 1, 2, 3, 4}) {
    for (Node& node : nodes) node.reads = false, node.reread();
    EXPECT_TRUE(append(7));
  }

  void go_on_and_read_all() {
    ASSERT_TRUE(reopen() && append(28));
    producer.reset();
    Consumer consumer(cluster, stream);
    ASSERT_TRUE(world.run_until(5s, [&] { return consumer.cursor_writer.open(); }));
    consumer.confirm();
    ASSERT_TRUE(consumer.saves());
    world.run_for(3s);
  }

  /// After mere kills, node 0 must skip its rounds while nodes 3 and 4 are down.
  void return_beside_two() {
    world.run_for(3s);
    for (const NodeId node : {1, 2, 3, 4}) nodes[node].crash();
    ASSERT_FALSE(producer->offer(1));  // Only node 0 gets it.
    world.run_for(100ms);
    producer.reset();
    nodes[0].crash();
    for (const NodeId node : {1, 2, 3, 4}) restart(node);
    go_on_and_read_all();
    for (const NodeId node : {3, 4}) nodes[node].crash();
    nodes[0].start();
    world.run_for(10s);
    ASSERT_NE(world.counters["journal copied aside"], 0);
  }
  uint64_t dropped_after_start_of(NodeId node) {
    nodes[node].start();
    world.run_for(10s);
    return world.counters["copy of journal dropped"];
  }
};

TEST_F(LateWitnesses, ThatAreAllIntactFreeWhatWasSetAside) {
  return_beside_two();
  EXPECT_EQ(dropped_after_start_of(3), 0);
  EXPECT_EQ(dropped_after_start_of(4), 1);
}

TEST_F(LateWitnesses, FreeWhatAnEarlierRunSetAside) {
  return_beside_two();
  restart(0);
  EXPECT_EQ(dropped_after_start_of(3), 0);
  EXPECT_EQ(dropped_after_start_of(4), 1);
}

TEST_F(LateWitnesses, OfWhichOneIsOldLeaveItThere) {
  const Platter old = nodes[4].platter;
  return_beside_two();
  nodes[4].platter = old;
  EXPECT_EQ(dropped_after_start_of(3) + dropped_after_start_of(4), 0);
}

TEST_F(LateWitnesses, OfWhichOneIsOldLeaveItThereThroughRestarts) {
  const Platter old = nodes[4].platter;
  return_beside_two();
  nodes[4].platter = old;
  restart(0);
  EXPECT_EQ(dropped_after_start_of(4), 0);
  restart(0);
  EXPECT_EQ(dropped_after_start_of(3), 0);
}

TEST_F(LateWitnesses, FreeNothingThatACopiedJournalNames) {
  return_beside_two();
  nodes[0].crash();
  nodes[0].disk_is_copy = true;
  nodes[0].start();
  EXPECT_EQ(dropped_after_start_of(3) + dropped_after_start_of(4), 0);
}

/// For how many milliseconds node 0 hears the others, and whether they hear it.
struct BriefContact : LateWitnesses, testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(BriefContact, WithOldDisksHidesNoLoss) {
  const auto [contact_ms, is_heard] = GetParam();
  const std::vector<Platter> backup = back_up();
  ASSERT_TRUE(reopen() && append(7));
  producer.reset();
  world.run_for(3s);
  const auto cut_off = [&] {
    for (const NodeId node : {1, 2, 3, 4}) world.cuts.insert({{0, node}, {node, 0}});
    for (Endpoint client = kFirstClient; client < kFirstClient + 10; client++) world.cuts.emplace(client, 0);
  };
  cut_off();
  for (const NodeId node : {1, 2, 3, 4}) nodes[node].crash();
  world.run_for(100ms);
  for (const NodeId node : {1, 2, 3, 4}) restart_with(node, backup[node]);
  world.run_for(5s);
  std::erase_if(world.cuts, [both_ways = is_heard](const auto& cut) { return both_ways || cut.first != 0; });
  world.run_for(contact_ms * 1ms);
  cut_off();

  cluster.checkers[stream] = {};
  world.run_for(5s);
  if (std::ranges::all_of(std::array{1, 2, 3, 4},
                          [&](NodeId node) { return view(node).committed.round == 7; }) &&
      reopen())
    go_on_and_read_all();
  producer.reset();
  world.cuts.clear();
  world.run_for(20s);
  const auto names_it = [](const Node& node) {
    const ServiceStatus status = node.service->status();
    return !status.streams_in_doubt.empty() || !status.given_up.listed.empty();
  };
  EXPECT_TRUE(view(0).committed.round == 14 || std::ranges::any_of(nodes, names_it));
}

INSTANTIATE_TEST_SUITE_P(Lengths, BriefContact,
                         testing::Combine(testing::Values(3, 10, 30, 50, 70, 100, 300, 5000),
                                          testing::Bool()));

}  // namespace
}  // namespace seamgrid::roundlog::sim
