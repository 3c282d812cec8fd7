// Opening and moving streams beside machines that are down, full or cut off, on the real code.

#include <gmock/gmock.h>

#include <algorithm>

#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

/// Each of many new clients opens a stream, which must soon run, and be on nodes below `first_bad` alone.
void expect_streams_to_avoid(Cluster& cluster, NodeId first_bad) {
  std::deque<Client> clients;
  for (HostId host = 0; host < 30; host++)
    clients.emplace_back(cluster, kFirstClient + host).open({.batch_period = 500ms});
  const auto runs = [](Client& client) { return client.streams().front().checker.acknowledged().round != 0; };
  EXPECT_TRUE(cluster.world.run_until(10s, [&] { return std::ranges::all_of(clients, runs); }));
  const Catalog catalog = cluster.status().catalog;
  for (const auto& [id, stream] : catalog.streams)
    EXPECT_LT(std::ranges::max(stream.replicas), first_bad) << stream.name;
}

TEST(Placement, AvoidsACellThatIsSilent) {
  Cluster cluster(0, {.nodes = 15, .replicas = 3});
  cluster.found();
  for (const NodeId id : {12, 13, 14}) cluster.server(id).lose_power();
  cluster.world.run_for(2s);
  expect_streams_to_avoid(cluster, 12);
}

TEST(Placement, AvoidsOneThatWasFitAMomentAgo) {
  Cluster cluster(0, {.nodes = 15, .replicas = 3});
  cluster.found();
  std::deque<Client> earlier;
  for (HostId host = 30; host < 60; host++)
    earlier.emplace_back(cluster, kFirstClient + host).open({.batch_period = 500ms});
  cluster.world.run_for(300ms);
  for (const NodeId id : {12, 13, 14}) cluster.server(id).lose_power();
  for (Client& client : earlier) client.open({.batch_period = 500ms});
  const auto runs = [](Client& client) { return client.streams().back().checker.acknowledged().round != 0; };
  EXPECT_TRUE(cluster.world.run_until(10s, [&] { return std::ranges::all_of(earlier, runs); }));
}

TEST(Placement, AvoidsCellsThatOnlyClientsReach) {
  Cluster cluster(0, {.nodes = 15, .replicas = 3});
  cluster.found();
  const auto cut = cluster.wires.cut(
      [](HostId from, HostId to) { return std::max(from, to) < kFirstClient && (from < 6) != (to < 6); });
  for (NodeId id = 6; id < 15; id++) cluster.hold(Duration::max(), cluster.server(id).put_etcd_on_side(1));
  cluster.world.run_for(10s);
  expect_streams_to_avoid(cluster, 6);
}

TEST(Placement, AvoidsFullDisks) {
  Cluster cluster(0, {.nodes = 15, .replicas = 3});
  cluster.found();
  for (NodeId id = 7; id < 15; id++) cluster.server(id).stall_disk_for(Duration::max(), /*full=*/true);
  cluster.world.run_for(2s);
  expect_streams_to_avoid(cluster, 7);
}

/// Has streams on every cell.
struct BusyCluster : Cluster {
  explicit BusyCluster(const ClusterOptions& options) : Cluster(0, options) {
    found();
    for (HostId host = 0; host < 20; host++)
      clients.emplace_back(*this, kFirstClient + host).open({.batch_period = 500ms});
    world.run_for(1s);
  }

  size_t streams_on(NodeId node) {
    return std::ranges::count_if(change(NoChange{}).streams,
                                 [&](const auto& stream) { return stream.second.is_on(node); });
  }

  std::deque<Client> clients;
};

TEST(Placement, ADrainAvoidsMachinesThatAreDown) {
  BusyCluster cluster({.nodes = 12, .replicas = 3});
  ASSERT_GT(cluster.streams_on(6), 0);
  const size_t before = cluster.streams_on(9);
  cluster.server(9).lose_power();
  cluster.world.run_for(3s);
  cluster.server(0).control().change({}, DrainNode{6}, [](auto&&...) {});
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.streams_on(6), 0);
  EXPECT_EQ(cluster.streams_on(9), before);
}

TEST(Placement, ADeadMachineIsNotReplacedByFullOnes) {
  BusyCluster cluster({.nodes = 12, .replicas = 3, .limits = {.replace_after_s = 3}});
  ASSERT_GT(cluster.streams_on(8), 0);
  for (const NodeId id : {9, 10, 11}) cluster.server(id).stall_disk_for(Duration::max(), /*full=*/true);
  const auto on_full = [&] {
    return cluster.streams_on(9) + cluster.streams_on(10) + cluster.streams_on(11);
  };
  const size_t before = on_full();
  cluster.server(8).lose_power();
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.streams_on(8), 0);
  EXPECT_EQ(on_full(), before);
}

TEST(Placement, AnOpeningStartsNoMoveThatWaitsForItsModel) {
  Cluster cluster(0, {.nodes = 4, .replicas = 3});
  cluster.found();
  Client client(cluster, kFirstClient);
  const Stream& stream = client.open();
  cluster.world.run_for(1s);
  client.kill();
  const std::vector<NodeId> replicas = stream.checker.record().value().replicas;
  const NodeId newcomer = 6 - replicas[0] - replicas[1] - replicas[2];
  Server& server = cluster.server(newcomer);
  server.kill();
  DiskImage disk = server.image();
  disk.models.clear();
  server.put_disk(disk);
  server.start();
  cluster.await_health();
  server.stall_disk_for(20s, /*full=*/false);
  ASSERT_FALSE(cluster.change(DrainNode{replicas[0]}).streams.begin()->second.moving_to.empty());
  cluster.world.run_for(500ms);

  client.start();
  cluster.world.run_for(500ms);
  cluster.server(replicas[1]).lose_power();
  cluster.world.run_for(100ms);
  const Round before = stream.checker.acknowledged().round;
  cluster.world.run_for(3s);
  EXPECT_GT(stream.checker.acknowledged().round, before + 2000);
}

TEST(Placement, ANodeThatBridgesACutLinkIsNotSafeToStop) {
  Cluster cluster(0, {.nodes = 3});
  cluster.found();
  auto cut = cluster.wires.cut([](HostId from, HostId to) { return from + to == 3; });
  cluster.world.run_for(6s);
  EXPECT_THAT(cluster.status().why_needed(0), testing::HasSubstr("can't reach each other"));
  EXPECT_EQ(cluster.status().why_needed(1), "");
  cut.reset();
  cluster.world.run_for(6s);
  EXPECT_EQ(cluster.status().why_needed(0), "");
}

}  // namespace
}  // namespace seamgrid::simulator
