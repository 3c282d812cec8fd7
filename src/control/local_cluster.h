#pragma once

#include <optional>

#include "control/cluster_file.h"

namespace seamgrid {

struct LocalClusterOptions {
  /// 0 keeps an existing cluster's size, and gives a new one three.
  uint32_t nodes = 0;
  /// For each node. 0 shares the machine's cores between the nodes.
  uint32_t units = 0;
  /// For a new cluster: see `ClusterFile::replicas`.
  uint32_t replicas = 0;
  /// Deals the nodes to so many racks, in runs of consecutive ids. 0 keeps an existing cluster's.
  uint32_t racks = 0;
  /// Starts and awaits only this node.
  std::optional<NodeId> only;
  /// A new cluster gets credentials, so that several Unix users can share it, each kept to their own streams.
  /// It is off because it encrypts every copy of every round, and one owner needs none of that. Turn it on
  /// for colleagues. See journal/decisions/local-clusters.md.
  bool tls = false;
  /// See `LocalAccess`.
  bool shared = false;
  /// The `seamgrid` program.
  Path program = "/proc/self/exe";
  /// Otherwise the nodes die with the thread that called `up`, however it ends.
  bool detached = true;
  /// Otherwise `up` returns once the nodes answer, as for those that will need `seamgrid recover`.
  bool awaits_service = true;
};

/// A cluster on this machine's loopback, with all its files in one directory.
class LocalCluster {
 public:
  explicit LocalCluster(const Path& directory);

  Path cluster_file() const { return directory_ / "cluster.toml"; }

  Path data_dir(NodeId id) const;
  Path log(NodeId id) const;
  /// The processes of the nodes that are running.
  std::multimap<NodeId, pid_t> processes() const;
  /// Of one node or of all.
  std::vector<pid_t> pids(std::optional<NodeId> id) const;

  /// Creates the cluster if need be, starts the nodes that aren't running, and waits until they serve.
  void up(const LocalClusterOptions& options) const;
  /// Stops the nodes that are running, and waits until they have gone. Returns how many there were.
  size_t down() const;

 private:
  void make_data_dir_for_owner(const ClusterFile& cluster, NodeId id) const;
  /// How a node's command line begins.
  std::vector<std::string> command(NodeId id) const;
  ClusterFile read_or_create(const LocalClusterOptions& options) const;

  Path directory_;
};

}  // namespace seamgrid
