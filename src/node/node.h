#pragma once

#include <memory>

#include "control/cluster_file.h"
#include "control/local_access.h"
#include "pool/pool.h"
#include "system/asio_loop.h"

namespace seamgrid {

struct NodeOptions {
  ClusterFile cluster;
  NodeId id = 0;
  Path data_dir;
  PoolOptions pool;
  LocalAccess access;
};

/// `loop.run()` throws this when the node can't go on with the catalog that the cluster has. Make a new node.
struct RestartNeeded {};

/// One machine's share of the cluster: its replicas, its units and its etcd member. It serves for as long as
/// `loop` runs, on that one thread, which never waits for the disk, etcd or a model. If the disk fails,
/// `loop.run()` throws `Error`.
class Node {
 public:
  /// Replays the journal, and starts to listen. Throws `Error`. `loop` must not run again once it is
  /// destroyed.
  Node(AsioLoop& loop, NodeOptions options);
  ~Node();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
