#include "log/sim/cluster.testing.h"

#include <spdlog/spdlog.h>

namespace seamgrid::roundlog::sim {

Cluster::Cluster(uint64_t seed, const ClusterOptions& cluster_options)
    : world(seed), options(cluster_options) {
  spdlog::set_level(spdlog::level::off);
  info = {.identity = 1 + world.below(UINT64_MAX)};
  for (NodeId id = 0; id < options.nodes; ++id) nodes.emplace_back(*this, info.members.emplace_back(id));
  info.machines = info.members;
  for (Node& node : nodes) node.start();
}

StreamId Cluster::create_stream(std::vector<NodeId> replicas) {
  const StreamId stream = ++revision;
  catalog[stream] = {
      .version = stream, .replicas = std::move(replicas), .token = 1 + world.below(UINT64_MAX)};
  checkers[stream];
  announce();
  return stream;
}

void Cluster::move_stream(StreamId stream, std::vector<NodeId> to) {
  Placement& placement = catalog.at(stream);
  if (!placement.moving_to.empty()) return;
  placement = {++revision, placement.replicas, std::move(to), placement.token};
  announce();
}

void Cluster::finish_move(StreamId stream, uint64_t version) {
  const auto found = catalog.find(stream);
  if (found == catalog.end() || found->second.version != version) return;
  world.count("stream moved");
  found->second = {++revision, found->second.moving_to, {}, found->second.token};
  announce();
  after_move();
}

void Cluster::delete_stream(StreamId stream) {
  world.count("stream deleted");
  catalog.erase(stream);
  revision++;
  announce();
}

void Cluster::announce() {
  for (Node& node : nodes) {
    world.after(world.between(0s, options.longest_catalog_delay),
                [&node] { node.run([&node] { node.read_catalog(); }); });
  }
}

Endpoint Cluster::add_client(std::function<void(NodeId, const Reply&)> on_reply) {
  clients[next_client_] = std::move(on_reply);
  return next_client_++;
}

ProposerOptions Cluster::proposer_options(Endpoint client, StreamId stream) {
  const auto send = [this, client](NodeId to, const Request& request) {
    world.transmit(client, to, [&node = nodes[to], client, request] {
      node.run([&node, client, request] { node.receive(client, request); });
    });
  };
  return {stream, catalog.at(stream), world.below(UINT64_MAX), send};
}

}  // namespace seamgrid::roundlog::sim
