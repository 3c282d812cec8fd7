#pragma once

#include <gtest/gtest.h>

#include "log/sim/clients.testing.h"
#include "log/sim/simulation.testing.h"

namespace seamgrid::roundlog::sim {

/// A calm cluster with one stream and an open producer, for tests that tell one story.
class Scenario : public testing::Test {
 protected:
  using State = Writer::State;

  explicit Scenario(uint32_t node_count = 3, const std::vector<NodeId>& replicas = {0, 1, 2},
                    const ServiceOptions& service = ClusterOptions().service)
      : cluster(1, {.nodes = node_count, .service = service}) {
    world.run_for(300ms);
    stream = cluster.create_stream(replicas);
    producer.emplace(cluster, stream);
    EXPECT_TRUE(producer->reaches(State::kOpen));
  }

  /// Offers one round at a time. False if they aren't acknowledged within `limit`.
  bool append(int rounds, Duration limit = 1s) {
    for (int i = 0; i < rounds; ++i) EXPECT_FALSE(producer->offer(1));
    return producer->reaches(State::kOpen, limit);
  }
  bool levels(Duration limit = 2s) {
    return world.run_until(limit, [&] { return is_level(cluster, stream); });
  }
  StreamView view(NodeId node) { return nodes[node].service->view(stream).value(); }
  void restart_with(NodeId node, Platter platter) {
    nodes[node].crash();
    nodes[node].platter = std::move(platter);
    nodes[node].start();
  }
  void restart(NodeId node) {
    nodes[node].crash();
    nodes[node].start();
  }
  /// Where a new producer starts, if it can open the stream within `limit`.
  std::optional<Round> reopen(Duration limit = 10s) {
    producer.emplace(cluster, stream);
    return producer->reaches(State::kOpen, limit) ? std::optional(producer->writer.acknowledged().round)
                                                  : std::nullopt;
  }
  /// Stops every node, copies its disk, and starts it again.
  std::vector<Platter> back_up() {
    std::vector<Platter> copies;
    for (Node& node : nodes) node.crash();
    for (Node& node : nodes) {
      copies.push_back(node.platter);
      node.start();
    }
    return copies;
  }
  /// The checker forgets all, as it knows of one history only.
  void restore(const std::vector<Platter>& copies) {
    for (Node& node : nodes) {
      node.crash();
      node.reads = false;
    }
    world.run_for(100ms);  // No message outlives its history.
    cluster.checkers[stream] = {};
    for (NodeId node = 0; node < copies.size(); ++node) restart_with(node, copies[node]);
  }
  void accept_losses(const FormerHolders& former_holders = {}) {
    for (Node& node : nodes) node.run([&] { node.service->accept_losses(former_holders); });
  }
  /// For the stream as it was first placed.
  Request request(decltype(Request::body) body) const {
    return {stream, stream, std::move(body), cluster.catalog.at(stream).token};
  }
  void cut_off_clients(NodeId node) { world.cuts.emplace(kFirstClient, node); }

  Cluster cluster;
  World& world = cluster.world;
  std::deque<Node>& nodes = cluster.nodes;
  StreamId stream = 0;
  std::optional<Producer> producer;
};

}  // namespace seamgrid::roundlog::sim
