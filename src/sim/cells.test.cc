// Routing by load, replacement, and etcd's membership in a large cluster, on the real code.

#include <gtest/gtest.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

/// Over the next `span`. A stream that gets nothing counts as late by all of it.
Duration worst_lag(Cluster& cluster, std::deque<Client>& clients, Duration span) {
  for (Client& client : clients) {
    for (Stream& stream : client.streams()) stream.lags.clear();
  }
  cluster.world.run_for(span);
  Duration worst{};
  for (Client& client : clients) {
    for (const Stream& stream : client.streams())
      worst = std::max(worst, stream.lags.empty() ? span : std::ranges::max(stream.lags));
  }
  return worst;
}

size_t voters_among(Cluster& cluster) {
  return std::ranges::count_if(cluster.nodes(), [&](NodeId id) {
    const std::optional<NodeStatus> status = cluster.server(id).status();
    return status && status->etcd.serving;
  });
}

// Any change to the code draws other runs, so the bounds are on several together.
TEST(Cells, MachinesThatDifferTwofoldKeepWithin50MsUnderUnevenTraffic) {
  std::vector<Duration> lags;
  double per_slow_machine = 0;
  double per_fast_machine = 0;
  for (uint64_t seed = 0; seed < 5; seed++) {
    Cluster cluster(seed,
                    {.nodes = 5, .units = {.count = 2, .per_defect = 0us, .per_round = 100us}, .log = {}});
    cluster.found();
    for (const NodeId id : {0, 1}) cluster.server(id).slowness = 2;
    std::deque<Client> clients;
    for (HostId host = 0; host < 4; host++) clients.emplace_back(cluster, kFirstClient + host);
    for (size_t i = 0; i < 44; i++)
      clients[i % 4].open({.batch_rounds = 20, .batch_period = i % 11 == 0 ? 5ms : 40ms});
    cluster.world.run_for(8s);
    const auto count_rounds = [&](double sign) {
      for (const NodeId id : cluster.nodes()) {
        const double rounds = sign * double(cluster.server(id).status()->report.rounds_decoded);
        id < 2 ? per_slow_machine += rounds / 2 : per_fast_machine += rounds / 3;
      }
    };
    count_rounds(-1);
    lags.push_back(worst_lag(cluster, clients, 3s));
    count_rounds(1);
  }
  EXPECT_LT(3 * per_slow_machine, 2 * per_fast_machine);
  std::ranges::sort(lags);
  EXPECT_LT(lags[2], 50ms);
}

// Equal shares would give the two slow machines 40% of the rounds, and overload them. Their speed is 25%.
TEST(Cells, ClientsShareMachinesThatDifferTwofoldUnderUnevenTraffic) {
  constexpr Duration kPerRound = 150us;
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0),
                  {.nodes = 5, .units = {.count = 2, .per_defect = 0us, .per_round = kPerRound}, .log = {}});
  cluster.found();
  for (const NodeId id : {0, 1}) cluster.server(id).slowness = 2;
  std::deque<Client> clients;
  for (HostId host = 0; host < 4; host++) clients.emplace_back(cluster, kFirstClient + host);
  // Four streams are eight times as busy as the other forty.
  for (size_t i = 0; i < 44; i++)
    clients[i % 4].open({.batch_rounds = 20, .batch_period = i % 11 == 0 ? 5ms : 40ms});
  cluster.world.run_for(12s);
  std::vector<uint64_t> before;
  const auto decoded_by = [&](NodeId id) { return cluster.server(id).status()->report.rounds_decoded; };
  for (const NodeId id : cluster.nodes()) before.push_back(decoded_by(id));
  const Duration lag = worst_lag(cluster, clients, 3s);
  double all = 0;
  double slow = 0;
  for (const NodeId id : cluster.nodes()) {
    const auto rounds = double(decoded_by(id) - before[id]);
    all += rounds;
    slow += cluster.server(id).slowness > 1 ? rounds : 0;
  }
  fmt::print("twofold machines: the worst lag is {} ms, and the slow ones have {:.0f}% of the rounds\n",
             lag / 1ms, 100 * slow / all);
  EXPECT_LT(lag, 150ms);
  EXPECT_LT(slow / all, 0.36);  // Twelve seeds gave 22 to 32%.
}

TEST(Cells, StreamsOutliveMostOfTheirCellIfItsMachinesDieOneAtATime) {
  Cluster cluster(0, {.nodes = 10, .replicas = 5, .limits = {.replace_after_s = 2}, .log = {}});
  cluster.found();
  std::deque<Client> clients;
  clients.emplace_back(cluster, kFirstClient);
  for (size_t i = 0; i < 20; i++) clients[0].open({.batch_rounds = 20, .batch_period = 40ms});
  cluster.world.run_for(1s);
  for (const NodeId dead : {5, 6, 7}) {
    const auto is_on_it = [&](const auto& stream) { return stream.second.is_on(dead); };
    ASSERT_GE(std::ranges::count_if(cluster.change(NoChange{}).streams, is_on_it), 8);
    cluster.server(dead).lose_power();
    EXPECT_LT(worst_lag(cluster, clients, 7s), 150ms) << dead;
    EXPECT_EQ(std::ranges::count_if(cluster.change(NoChange{}).streams, is_on_it), 0) << dead;
  }
}

TEST(Cells, ANodeWhoseLongFramesAreArrivingIsNotOutOfTouch) {
  Cluster cluster(0, {});
  cluster.found();
  const auto stall = cluster.wires.cut([](HostId from, HostId) { return from == 0; });
  for (int step = 0; step < 30; step++) {
    cluster.wires.host(0).trickled++;
    cluster.world.run_for(100ms);
  }
  EXPECT_EQ(cluster.server(1).status().value().unreached, std::vector<NodeId>{});
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.server(1).status().value().unreached, std::vector<NodeId>{0});
}

TEST(Cells, AnElectionMakesFewNodesAskAllOthers) {
  constexpr NodeId kNodes = 60;
  Cluster cluster(0, {.nodes = kNodes, .replicas = 5});
  cluster.found();
  const auto requests_of = [&](NodeId id) { return cluster.server(id).control_requests; };
  std::vector<uint64_t> before;
  for (const NodeId id : cluster.nodes()) before.push_back(requests_of(id));
  for (const NodeId id : {0, 1, 2}) cluster.hold(5s, cluster.server(id).pause());
  cluster.world.run_for(8s);
  for (NodeId id = 10; id < kNodes; id++) EXPECT_LT(requests_of(id) - before[id], 2 * kNodes) << id;
  cluster.await_health();
}

TEST(Cells, ANodeThatStandsByBecomesAVoterWhenTheCandidatesAreGone) {
  Cluster cluster(0, {.nodes = 15, .replicas = 5});
  cluster.found();
  for (const NodeId id : {4, 5, 6, 7, 8, 9}) cluster.server(id).kill();
  ASSERT_EQ(voters_among(cluster), 4);
  cluster.await(60s, "a fifth voter", [&] { return voters_among(cluster) == 5; });
  for (const NodeId id : cluster.nodes()) cluster.server(id).lose_power();
  for (const NodeId id : cluster.nodes()) cluster.server(id).start();
  cluster.await_health();
}

}  // namespace
}  // namespace seamgrid::simulator
