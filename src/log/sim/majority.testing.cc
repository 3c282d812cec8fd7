#include "log/sim/majority.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// What one stream's replicas have on their disks.
struct Census {
  std::map<Position, std::set<NodeId>> holders;  ///< By where each saved batch starts.
  Round needed_from = 0;

  void add(NodeId node, const Replica& replica, const Checker& checker) {
    needed_from =
        std::max({needed_from, replica.votes.released.first_needed, replica.start().position().round});
    for (Index index = replica.first(); index < replica.end(); ++index) {
      const Slot& slot = replica.slot(index);
      const auto saved = checker.saved_batches().find(slot.extent.first);
      if (saved != checker.saved_batches().end() && slot.location.size == saved->second.defects.size() &&
          replica.mark_at(index).after({saved->second}).hash == slot.hash)
        holders[saved->first].insert(node);
    }
  }
};

}  // namespace

void require_bytes_on_majority(Cluster& cluster, const std::set<NodeId>& excused) {
  std::map<StreamId, Census> streams;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (excused.contains(node)) continue;
    for (const auto& [stream, replica] : replay_copy(cluster.world, cluster.nodes[node].platter).replicas) {
      if (cluster.catalog.contains(stream)) streams[stream].add(node, replica, cluster.checkers.at(stream));
    }
  }
  for (const auto& [stream, placement] : cluster.catalog) {
    Census& census = streams[stream];
    const Checker& checker = cluster.checkers.at(stream);
    const Round needed_from = std::max(census.needed_from, checker.known().cursor.progress.first_needed);
    for (const auto& [position, batch] : checker.saved_batches()) {
      if (batch.extent.rounds == 0 || batch.extent.end().round <= needed_from) continue;
      const std::set<NodeId>& holders = census.holders[position];
      const auto has_bytes = [&](NodeId node) { return excused.contains(node) || holders.contains(node); };
      require(is_majority(placement.replicas, has_bytes),
              "the bytes of round {} of stream {} are on only {} disks", position.round, stream,
              holders.size());
      cluster.world
          .counters[holders.size() + excused.size() < placement.replicas.size() ? "batch on some disks"
                                                                                : "batch on all disks"]++;
    }
  }
}

}  // namespace seamgrid::roundlog::sim
