// Losing racks, and being given them, under load, on the real code. journal/decisions/racks.md has the
// figures.

#include <gmock/gmock.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "sim/audit.testing.h"

namespace seamgrid::simulator {
namespace {

/// 18 nodes. SEAMGRID_STREAMS chooses how many streams they have.
struct LoadedCluster : Cluster {
  LoadedCluster(uint32_t racks, double replace_after_s)
      : Cluster(setting("SEAMGRID_FIRST_SEED", 0), {.nodes = 18,
                                                    .replicas = 5,
                                                    .racks = racks,
                                                    .limits = {.replace_after_s = replace_after_s},
                                                    .log = {}}) {
    found();
    for (HostId host = 0; host < 6; host++) clients.emplace_back(*this, kFirstClient + host);
    for (size_t i = 0; i < setting("SEAMGRID_STREAMS", 18); i++)
      clients[i % 6].open({.batch_rounds = 20, .batch_period = 100ms});
    world.run_for(2s);
    worst_lag();
    world.run_for(1s);
    calm_lag = worst_lag();
  }

  void lose_rack(NodeId rack) {
    for (NodeId id = 3 * rack; id < 3 * rack + 3; id++) server(id).lose_power();
  }

  /// Since the last call. A stream that got nothing counts as late by an hour.
  Duration worst_lag() {
    Duration worst{};
    for (Client& client : clients) {
      for (Stream& stream : client.streams()) {
        worst = std::max(worst, stream.lags.empty() ? 1h : std::ranges::max(stream.lags));
        stream.lags.clear();
      }
    }
    return worst;
  }

  /// Until every stream has five copies that are up, in so many racks.
  Duration await_racks(size_t wanted) {
    const Time start = world.now();
    await(120s, "the streams to spread", [&] {
      world.run_for(400ms);
      return std::ranges::all_of(server(17).status().value().catalog.streams, [&](const auto& entry) {
        std::set<NodeId> racks;
        for (const NodeId node : entry.second.replicas) {
          if (!server(node).is_up()) return false;
          racks.insert(node / 3);
        }
        return racks.size() == wanted && entry.second.moving_to.empty();
      });
    });
    return world.now() - start;
  }

  std::deque<Client> clients;
  Duration calm_lag{};  ///< A correction may wait for its batch to fill.
};

TEST(Racks, StreamsAndTheCatalogOutliveTwoAndSpreadAgainWhenTheyReturn) {
  LoadedCluster cluster(6, /*replace_after_s=*/3);
  ASSERT_TRUE(voters_are_spread(cluster));
  cluster.lose_rack(0);
  cluster.lose_rack(1);
  cluster.world.run_for(1s);
  cluster.worst_lag();
  cluster.await_racks(4);
  EXPECT_LT(cluster.worst_lag(), 150ms);
  cluster.change(LimitUser{.name = "ada", .streams = 1});
  for (const NodeId id : cluster.nodes()) cluster.server(id).start();
  cluster.await_racks(5);
  cluster.await(60s, "the voters to spread", [&] { return voters_are_spread(cluster); });
  EXPECT_LT(cluster.worst_lag(), 150ms);
}

TEST(Racks, ALostOneIsMadeGood) {
  LoadedCluster cluster(6, /*replace_after_s=*/3);
  cluster.lose_rack(2);
  cluster.world.run_for(1s);
  cluster.worst_lag();
  const Duration took = cluster.await_racks(5);
  const Duration lag = cluster.worst_lag();
  fmt::print("five racks again after {:.1f} s, with {} ms more lag\n", 1 + to_seconds(took),
             (lag - cluster.calm_lag) / 1ms);
  EXPECT_LT(lag, 150ms);
  EXPECT_LT(lag, cluster.calm_lag + 50ms);
}

TEST(Racks, OneRestartGivesThemToARunningCluster) {
  LoadedCluster cluster(0, /*replace_after_s=*/300);
  cluster.deal_to_racks(6);
  cluster.server(16).kill();
  cluster.server(16).start();
  cluster.world.run_for(1s);
  cluster.worst_lag();
  const Duration took = cluster.await_racks(5);
  const Duration lag = cluster.worst_lag();
  fmt::print("spread after {:.1f} s, with {} ms more lag\n", 1 + to_seconds(took),
             (lag - cluster.calm_lag) / 1ms);
  EXPECT_LT(lag, 150ms);
  EXPECT_LT(lag, cluster.calm_lag + 50ms);
  cluster.await(60s, "the voters to spread", [&] { return voters_are_spread(cluster); });
}

TEST(Racks, AMachineThatIsReplacedInAnotherRackCrowdsNoStream) {
  LoadedCluster cluster(6, /*replace_after_s=*/300);
  cluster.add_machine(/*replaces=*/4, "r0");
  EXPECT_TRUE(streams_are_spread(cluster));
}

TEST(Racks, AnOldClusterFileUndoesNoCommand) {
  Cluster cluster(0, {.racks = 3});
  cluster.found();
  cluster.change(SetRacks{{{1, "east"}}});
  cluster.server(1).kill();
  cluster.server(1).start();
  cluster.await_health();
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.change(NoChange{}).members.at(1).rack, "east");
}

}  // namespace
}  // namespace seamgrid::simulator
