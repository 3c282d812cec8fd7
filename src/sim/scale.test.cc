#include <gtest/gtest.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

/// What a node sends in a second: frames, new connections, and requests to etcd and to control ports.
struct Messages {
  double mean = 0;
  double most = 0;
  double of_clients = 0;  ///< The mean.
};

Messages measure(Cluster& cluster, std::deque<Client>& clients) {
  constexpr Duration kSpan = 4s;  // The slowest thing that a node repeats.
  const auto sent_by = [&](NodeId id) {
    return cluster.wires.host(id).frames_sent + cluster.server(id).control_requests;
  };
  const auto sent_by_clients = [&] {
    uint64_t frames = 0;
    for (const Client& client : clients) frames += cluster.wires.host(client.host()).frames_sent;
    return frames;
  };
  std::map<NodeId, uint64_t> before;
  for (const NodeId id : cluster.nodes()) before[id] = sent_by(id);
  const uint64_t clients_before = sent_by_clients();
  cluster.world.run_for(kSpan);
  Messages messages;
  for (const auto& [id, sent] : before) {
    const double rate = double(sent_by(id) - sent) / to_seconds(kSpan);
    messages.mean += rate / double(before.size());
    messages.most = std::max(messages.most, rate);
  }
  messages.of_clients = double(sent_by_clients() - clients_before) / to_seconds(kSpan) /
                        double(std::max<size_t>(clients.size(), 1));
  return messages;
}

struct Traffic {
  Messages idle;
  Messages busy;  ///< With a client for each five nodes, and a stream for each node.
};

Traffic traffic_among(NodeId nodes) {
  Cluster cluster(0, {.nodes = nodes, .replicas = 5});
  std::deque<Client> clients;
  cluster.found();
  cluster.world.run_for(2s);
  Traffic traffic{.idle = measure(cluster, clients)};
  for (NodeId i = 0; i < nodes; i++) {
    if (i % 5 == 0) clients.emplace_back(cluster, kFirstClient + i / 5);
    clients.back().open({.batch_rounds = 20, .batch_period = 100ms});
  }
  cluster.await(60s, "all streams to run", [&] {
    return std::ranges::all_of(clients, [](Client& client) {
      return std::ranges::all_of(client.streams(),
                                 [](const Stream& stream) { return stream.checker.confirmed().round != 0; });
    });
  });
  cluster.world.run_for(2s);
  traffic.busy = measure(cluster, clients);
  fmt::print(
      "{:5} nodes: messages a second, mean and most: idle {:.0f}, {:.0f}; busy {:.0f}, {:.0f}; a client "
      "{:.0f}\n",
      nodes, traffic.idle.mean, traffic.idle.most, traffic.busy.mean, traffic.busy.most,
      traffic.busy.of_clients);
  return traffic;
}

/// SEAMGRID_NODES chooses the larger size, up to 1,000.
TEST(Scale, ANodesMessagesDoNotGrowWithTheCluster) {
  const Traffic small = traffic_among(25);
  const Traffic large = traffic_among(setting("SEAMGRID_NODES", 75));
  EXPECT_LT(large.idle.mean, 1.5 * small.idle.mean);
  EXPECT_LT(large.busy.mean, 1.5 * small.busy.mean);
}

}  // namespace
}  // namespace seamgrid::simulator
