#pragma once

#include <asio/io_context.hpp>
#include <future>

#include "control/cluster_status.h"
#include "control/control_plane.h"
#include "control/local_control_machine.h"
#include "system/io_loop.h"

namespace seamgrid {

/// Control planes with real etcd processes, all inside the test's process.
class ControlTestCluster {
 public:
  /// Starts no node.
  explicit ControlTestCluster(size_t nodes);
  ~ControlTestCluster();

  void start(NodeId id);
  void start_all();
  /// Its etcd is killed, as in a crash.
  void stop(NodeId id);
  void stop_all();
  Path data_dir(NodeId id) const;

  ClusterStatus status() const;
  /// Each returns false after a generous timeout.
  bool wait_until(const std::function<bool(const ClusterStatus&)>& condition) const;
  bool wait_until_running_nodes_are_healthy() const;

  /// Runs `call` on the planes' thread, and waits for its result.
  CatalogResult call(NodeId id, const std::function<void(ControlPlane&, ControlPlane::Done)>& call);
  /// Tries again while the catalog is unavailable, as a client would.
  CatalogResult create(NodeId id, const std::string& name, const std::string& user = "ada");
  /// The node's copy, brought up to date.
  Catalog catalog(NodeId id);
  Catalog change(const CatalogChange& change) const;

  TemporaryDirectory directory;
  ClusterFile file;
  NodeReport report;  ///< What every node reports. Set it before they start.

 private:
  struct Node {
    Node(Loop& loop, const ClusterFile& file, NodeId id, const Path& data_dir,
         ControlPlane::Handlers handlers)
        : machine(loop, file, id, data_dir, {}), plane(machine, file, id, {}, std::move(handlers)) {}

    LocalControlMachine machine;
    ControlPlane plane;
  };

  void on_io(const std::function<void()>& work);
  void start_here(NodeId id);

  asio::io_context io_;
  IoLoop loop_{io_};
  std::map<NodeId, std::unique_ptr<Node>> planes_;
  std::thread thread_;
};

}  // namespace seamgrid
