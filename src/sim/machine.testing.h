#pragma once

#include "control/sim/etcd.testing.h"
#include "log/sim/disk.testing.h"
#include "node/node.h"
#include "sim/network.testing.h"
#include "sim/units.testing.h"

namespace seamgrid::simulator {

using Folder = std::map<std::string, Blob>;

/// All that a machine has saved.
struct DiskImage {
  roundlog::sim::Platter journal;
  Folder control;
  Folder models;
  Folder jobs;
  std::optional<sim::EtcdData> etcd;
};

class Cluster;

/// A simulated machine, on which the real `Node` may be running.
class Server {
 public:
  Server(Cluster& cluster, NodeId id);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  NodeId id() const { return id_; }
  /// Each does nothing if the node is in that state already. Both kinds of end tear or lose unsynced writes.
  void start();
  void kill();
  /// Its peers hear nothing of it.
  void lose_power();
  bool is_up() const { return run_ != nullptr; }

  // Each of these faults lasts until its result is dropped.

  /// The node, its units, its etcd and its generator.
  std::shared_ptr<void> pause();
  /// From all others: what it sends, what it is sent, or both.
  std::shared_ptr<void> cut_off(bool outgoing = true, bool incoming = true);
  /// Its etcd reaches only those on the same side.
  std::shared_ptr<void> put_etcd_on_side(int side);
  /// Its units, its disk and its network.
  std::shared_ptr<void> slow_down(double factor);

  /// No write ends until then, and with `Duration::max()` none ever does. A full disk also says that it is
  /// full.
  void stall_disk_for(Duration span, bool full);
  /// As a generator does.
  void store_model(const Model& model);
  /// For a process on this machine.
  std::unique_ptr<Files> open(Folder DiskImage::*folder, Process& process);
  /// What is synced.
  DiskImage image() const;
  /// Only while the node is down.
  void put_disk(DiskImage image);

  // Only while the node is up.

  Process& process();
  Units& units();
  roundlog::sim::SimulatedDisk& journal();
  /// As a caller on its control port finds it.
  const ControlBackend& control() const;

  /// Nothing if the node is down or paused.
  std::optional<NodeStatus> status();
  sim::EtcdHost& etcd() const;

  /// Whether a request to that node's control port would be answered now. It takes `process` its time.
  bool reaches(NodeId node, Process& process);

  // A companion may set these, for one run of the node.
  std::weak_ptr<JobService> jobs;
  std::weak_ptr<Process> generator;

  /// Its units take this many times as long as others'.
  double slowness = 1;
  uint64_t control_requests = 0;  ///< That it has sent, to etcd and to other nodes' control ports.

 private:
  class Run;
  class Directory;

  void on_exit(const std::exception_ptr& reason);
  bool disk_is_stalled() const;

  Cluster& cluster_;
  World& world_;
  const NodeId id_;
  DiskImage disk_;  ///< But for etcd's data.
  Time stalled_until_;
  bool is_full_ = false;  ///< While it is stalled.
  std::multiset<int> etcd_sides_;
  std::unique_ptr<Run> run_;
};

}  // namespace seamgrid::simulator
