#pragma once

#include "base/random.h"
#include "control/cluster_status.h"
#include "sim/bugs.testing.h"
#include "sim/machine.testing.h"

namespace seamgrid::simulator {

struct ClusterOptions {
  NodeId nodes = 3;
  uint32_t replicas = 0;
  uint32_t racks = 0;  ///< See `Cluster::deal_to_racks`.
  bool jobs_are_thin = false;
  Limits limits;
  NetworkOptions network;
  UnitOptions units;
  /// Small, so that a short run reads from the disk and reuses segments.
  roundlog::ServiceOptions log{.cache_bytes = size_t{32} << 10, .segment_bytes = size_t{256} << 10};
  Bug bug = Bug::kNone;
  bool tracing = false;  ///< Prints the faults and the nodes' logs, with the simulated time.
};

/// Real nodes on simulated machines. All that happens follows from the seed. A broken promise throws
/// `Violation` from whichever call lets time pass. One cluster may exist at a time.
class Cluster {
 public:
  /// Starts no node.
  Cluster(uint64_t seed, const ClusterOptions& options);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  static Member member(NodeId id) { return member_at(id, Wires::address_of(id)); }
  Server& server(NodeId id) { return servers_.at(id); }
  /// Those in the cluster file.
  std::vector<NodeId> nodes() const;

  /// In the cluster file, in runs of consecutive ids.
  void deal_to_racks(uint32_t racks);
  /// Starts all nodes, and waits until they are healthy.
  void found();
  /// Lets time pass until `done`. Throws `Violation` after `limit`.
  void await(Duration limit, std::string_view what, const std::function<bool()>& done);
  void await_health();
  /// Why the node doesn't do its whole part. Empty if it does.
  std::string problem_of(NodeId id);
  /// Of all nodes, as sentences.
  std::string problems();
  /// As `seamgrid status` gathers it.
  ClusterStatus status();

  /// Asks one node after another until the change is made. Returns the catalog that results.
  Catalog change(const CatalogChange& change);
  /// Repeats it until no stream moves.
  void move_streams(const CatalogChange& cause);
  /// The first step of `add_machine`. The new node isn't started.
  NodeId register_machine(const std::string& rack = {});
  /// As `seamgrid machine add` and `replace` do. Returns the new node.
  NodeId add_machine(std::optional<NodeId> replaces = {}, const std::string& rack = {});
  /// As `seamgrid machine remove` does. It is then switched off.
  void remove_machine(NodeId id);

  /// Keeps a fault for so long.
  void hold(Duration span, std::shared_ptr<void> fault);
  /// Ends all that `hold` keeps.
  void release_faults() { faults_.clear(); }

  const ClusterOptions options;
  World world;
  Wires wires;
  sim::Dice etcd_dice;
  sim::EtcdNetwork etcd{etcd_dice};
  ClusterFile file;
  uint64_t identity = 0;  ///< Once it is founded.
  /// If it is set, what it returns lasts as long as that run of the node.
  std::function<std::shared_ptr<void>(Server&)> start_companion;

 private:
  void tick_etcd();

  const SeededIds ids_;
  const std::shared_ptr<void> log_;
  std::deque<Server> servers_;  ///< By id, removed ones included.
  std::map<uint64_t, std::shared_ptr<void>> faults_;
  uint64_t faults_held_ = 0;
};

}  // namespace seamgrid::simulator
