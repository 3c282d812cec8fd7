#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

class StampTest : public Scenario {
 protected:
  bool is_known_old(NodeId node) { return nodes[node].service->disk_age().known_old; }
};

TEST_F(StampTest, ACopyMadeWhileAllWasQuietIsKnownToBeOld) {
  ASSERT_TRUE(append(7));
  world.run_for(3s);
  const Platter copy = nodes[0].platter;
  world.run_for(1s);
  nodes[2].crash();
  ASSERT_TRUE(append(7));
  nodes[1].crash();
  restart_with(0, copy);
  nodes[2].start();
  EXPECT_EQ(reopen(), std::nullopt);
  EXPECT_TRUE(is_known_old(0));
  EXPECT_EQ(nodes[0].service->disk_age().compared_with, std::vector<NodeId>{2});
  nodes[1].start();
  EXPECT_EQ(reopen(), 14U);
}

TEST_F(StampTest, AnOldDiskDoesNotGrowYoungOutOfItsWitnessesHearing) {
  nodes[1].crash();
  const Platter copy = nodes[0].platter;
  world.run_for(1s);
  nodes[2].crash();
  restart_with(0, copy);
  nodes[1].start();
  world.run_for(1min);
  restart(0);
  world.run_for(1s);
  ASSERT_FALSE(is_known_old(0));
  nodes[2].start();
  EXPECT_TRUE(world.run_until(1s, [&] { return is_known_old(0); }));
}

TEST_F(StampTest, AMachineThatTheDiskNeverKnewExposesIt) {
  const Platter copy = nodes[0].platter;
  world.run_for(1s);
  for (const NodeId node : {0, 1}) nodes[node].crash();
  nodes[0].saved_cluster.members = {0, 1};
  nodes[0].reaches_catalog = false;
  restart_with(0, copy);
  EXPECT_TRUE(world.run_until(1s, [&] { return is_known_old(0); }));
}

TEST_F(StampTest, ACatalogThatWentBackBesideTheJournalIsOld) {
  nodes[0].service->note_saved_catalog(900);
  world.run_for(1s);
  restart(0);
  for (const uint64_t revision : {0, 900}) nodes[0].service->note_saved_catalog(revision);
  ASSERT_FALSE(is_known_old(0)) << "a missing copy says nothing of etcd's data";
  restart(0);
  nodes[0].service->note_saved_catalog(800);
  EXPECT_TRUE(is_known_old(0));
}

TEST_F(StampTest, NodesWithNoStreamsWitnessEachOtherAndRememberUntilTold) {
  producer.reset();
  cluster.delete_stream(stream);
  world.run_for(1s);
  const Platter copy = nodes[0].platter;
  world.run_for(1s);
  restart_with(0, copy);
  world.run_for(1s);
  restart(0);
  EXPECT_TRUE(is_known_old(0));
  nodes[0].service->forget_old_disk();
  world.run_for(1s);
  for (const NodeId node : {0, 1, 2}) restart(node);
  world.run_for(1s);
  for (const NodeId node : {0, 1, 2}) EXPECT_FALSE(is_known_old(node));
}

TEST_F(StampTest, ANewMachineIsNotTakenForAnOldDiskOfTheLastWithItsId) {
  world.run_for(1s);
  for (Node& node : nodes) node.crash();
  nodes[0].saved_cluster = {};
  nodes[0].is_new = true;
  restart_with(0, {});
  world.run_for(1s);
  restart(0);
  nodes[2].start();
  world.run_for(1s);
  EXPECT_FALSE(is_known_old(0));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
