#pragma once

#include "log/sim/cluster.testing.h"

namespace seamgrid::roundlog::sim {

/// Faults at random, as many as the promises cover (docs/internals/log.md).
class Faults {
 public:
  enum class Reach : uint8_t {
    kMinority,  ///< Any fault, on a minority at a time.
    /// Crashes, pauses and cuts on any number of nodes, and on a minority any loss of data that can be
    /// noticed.
    kEverywhere,
    /// As that, but the loss is of single batches, on any number of nodes. One good copy of each is left.
    kBatches,
    /// As `kEverywhere`, but the loss is of a disk that goes back to any moment, whether or not a peer can
    /// tell.
    kRollbacks,
  };

  Faults(Cluster& cluster, Reach reach, size_t minority)
      : cluster_(cluster),
        world_(cluster.world),
        reach_(reach),
        minority_(minority),
        copies_(cluster.nodes.size()) {}

  /// Starts a fault, if one is allowed now. It ends by itself.
  void strike();
  bool are_over();
  /// The nodes that have lost data, and aren't known to be whole again.
  const std::set<NodeId>& forgetful() const { return forgetful_; }
  /// Harms a minority, or cuts one link, until `heal`. Every node may restart meanwhile.
  void strike_for_good();
  void heal();

 private:
  void trouble(NodeId id, Duration span);
  void disturb(NodeId id, Duration span);
  void lose_data(NodeId id, Duration span);
  /// `share` of its links, each way by itself.
  void cut(NodeId id, Duration span, double share);
  void set_trap(NodeId first);
  bool may_lose_data(NodeId id) const {
    return reach_ != Reach::kBatches && (forgetful_.contains(id) || forgetful_.size() < minority_);
  }
  void restart(NodeId id, Duration span);
  void fail_reads(NodeId id, Duration span);
  void damage_frame(Platter& platter);
  void damage_batch(NodeId id);
  void harm_for_good(NodeId id);
  void give_foreign_disk(NodeId id);
  bool all_peers_would_expose(NodeId id, Platter copy);
  void note_recoveries();

  Cluster& cluster_;
  World& world_;
  const Reach reach_;
  const size_t minority_;
  /// Nodes that aren't known to be whole again, and when at the earliest they may be.
  std::map<NodeId, Time> troubled_;
  std::set<NodeId> forgetful_;  ///< Those of them that have lost data.
  std::vector<Platter> copies_;
  std::set<std::pair<StreamId, Index>> damaged_batches_;
  bool founded_ = false;
  Time trap_springs_;
};

}  // namespace seamgrid::roundlog::sim
