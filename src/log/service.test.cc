#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class IdentityTest : public Scenario {
 protected:
  /// The node's journal as the first release would have written it: with no identities and no stamp.
  Platter without_identities(NodeId node) {
    Platter platter;
    for (const auto& [number, bytes] : nodes[node].platter) {
      for (const Frame& frame : find_frames(number, Blob(nullptr, bytes))) {
        FrameBuffer rewritten;
        for_each_record(frame, [&](Record& record, size_t offset, size_t size) {
          if (auto* state = std::get_if<StateRecord>(&record)) state->votes.placement.token = 0;
          if (auto* own = std::get_if<NodeRecord>(&record))
            *own = {own->knows_all_streams, own->stamp, own->witnessed};
          rewritten.add(record, frame.bytes.slice(offset, size));
        });
        rewritten.finish(number, frame.number, frame.first_live);
        platter[number].resize(platter[number].size() + rewritten.size());
        rewritten.lay_out(std::span(platter[number]).last(rewritten.size()));
      }
    }
    return platter;
  }
};

TEST_F(IdentityTest, AJournalGainsIdentitiesOnlyBesideTheFirstReleasesCatalog) {
  ASSERT_TRUE(append(7));
  world.run_for(1s);
  const Platter backup = without_identities(0);
  cluster.info.owns_unnamed_journal = true;
  for (Node& node : nodes) node.crash();
  for (const NodeId node : {0, 1, 2}) {
    nodes[node].saved_cluster = cluster.info;
    restart_with(node, without_identities(node));
  }
  ASSERT_TRUE(append(7, 2s));
  cluster.info.owns_unnamed_journal = false;
  for (Node& node : nodes) node.read_catalog();
  for (const NodeId node : {0, 1, 2}) restart(node);
  EXPECT_EQ(reopen(), 14U);
  EXPECT_EQ(world.counters["journal set aside"], 0U);

  restart_with(0, backup);
  EXPECT_TRUE(levels());
  EXPECT_EQ(world.counters["journal set aside"], 1U);
}

TEST_F(IdentityTest, AnotherStreamWithTheSameIdGivesThePeersNothing) {
  Consumer consumer(cluster, stream);
  ASSERT_TRUE(consumer.saves() && append(14));
  consumer.confirm();
  ASSERT_TRUE(consumer.saves());
  consumer.paused_until = Time::max();
  producer.reset();
  nodes[2].crash();

  // The other two are restored to before the stream, and its id comes round again.
  for (const NodeId node : {0, 1}) nodes[node].service->remove(stream);
  cluster.checkers[stream] = {};
  cluster.catalog.at(stream).token++;
  for (const NodeId node : {0, 1}) {
    nodes[node].reread();
    nodes[node].read_catalog();
  }
  ASSERT_EQ(reopen(), 0U);
  ASSERT_TRUE(append(7));
  nodes[2].reaches_catalog = nodes[2].reads = false;
  nodes[2].start();
  world.run_for(5s);
  EXPECT_EQ(view(0).released, Progress{});
  EXPECT_EQ(view(0).end.round, 7U);

  nodes[2].reaches_catalog = nodes[2].reads = true;
  nodes[2].read_catalog();
  EXPECT_TRUE(levels());
  EXPECT_EQ(view(2).released, Progress{});
  EXPECT_EQ(world.counters["journal copied aside"], 1U);
}

class StatusTest : public Scenario {
 protected:
  uint32_t catching_up(NodeId node) { return nodes[node].service->status().streams_catching_up; }
};

TEST_F(StatusTest, ANewStreamGetsAFewSecondsForItsModel) {
  nodes[2].lacks_models = true;
  ASSERT_TRUE(append(7));
  EXPECT_FALSE(world.run_until(4s, [&] { return catching_up(2) != 0; }));
  EXPECT_TRUE(world.run_until(2s, [&] { return catching_up(2) != 0; }));
}

TEST_F(StatusTest, AReplicaThatNothingReachesIsNotHealthy) {
  for (const Endpoint other : {Endpoint{0}, Endpoint{1}, kFirstClient}) world.cuts.emplace(other, 2);
  ASSERT_TRUE(append(7));
  world.run_for(1500ms);
  EXPECT_EQ(catching_up(2), 1U);
  EXPECT_EQ(catching_up(0), 0U);
  world.cuts.erase({0, 2});
  ASSERT_TRUE(levels());
  EXPECT_EQ(catching_up(2), 0U);
}

TEST_F(StatusTest, AReplicaThatKnowsItIsBehindSaysSoThroughout) {
  world.run_for(5s);
  cut_off_clients(2);
  ASSERT_TRUE(append(7));
  world.cuts.insert({{2, 0}, {2, 1}});  // It hears of the rounds, but can't ask for them.
  world.run_for(2s);
  EXPECT_FALSE(world.run_until(2s, [&] { return catching_up(2) == 0; }));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
