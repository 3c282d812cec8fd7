#pragma once

#include <memory>

#include "control/cluster_file.h"
#include "control/local_access.h"
#include "log/service.h"
#include "node/machine.h"

namespace seamgrid {

struct NodeOptions {
  ClusterFile cluster;
  NodeId id = 0;
  LocalAccess access;
  /// The sizes of its caches and files. The node fills in the rest.
  roundlog::ServiceOptions log;
};

/// The loop throws this when the node can't go on with the catalog that the cluster has. Make a new node.
struct RestartNeeded {};

/// One machine's share of the cluster: its replicas, its units and its etcd member. It serves for as long as
/// the machine's loop runs, on that one thread, which never waits for the disk, etcd or a model. If the disk
/// fails, the loop throws `Error`.
class Node {
 public:
  /// Replays the journal, and starts to listen. Throws `Error`. The loop must not run again once it is
  /// destroyed.
  Node(Machine& machine, NodeOptions options);
  ~Node();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
