#pragma once

#include "control/catalog_follower.h"
#include "control/etcd/supervisor.h"
#include "control/sim/etcd.testing.h"

namespace seamgrid::sim {

/// A safeguard that is taken away, so that a test can show that the simulator misses it.
enum class Bug : uint8_t {
  kNone,
  kResumesFromOldDisks,
  kIgnoresNewNodesInTheFile,
  kFollowsAForkThatHasCaughtUp,
  kNeverChecksItsStore,
  kIgnoresEtcdVersions,
  kCommitsWithoutConditions,
};

class CarelessEtcd final : public SimulatedEtcd {
 public:
  using SimulatedEtcd::SimulatedEtcd;

  bool commit(const Member& at, const EtcdTransaction& given) override;

  bool drops_conditions = false;  ///< Of writes to streams.
};

/// A node's directory, but for etcd's data. The log's stamps are modelled by what they achieve: a peer knows
/// that a disk is old if it heard from the node a second or more into a stretch that the disk has lost.
struct Disk {
  Catalog catalog;
  std::set<NodeId> known_nodes;
  std::map<NodeId, Time> heard;
  std::vector<std::pair<Time, Time>> lost;
  bool known_old = false;
  bool is_suspect = false;
};

class World;

/// One run of a node's control plane: the real supervisor, rules and follower.
class Process {
 public:
  Process(World& world, NodeId id);

  /// Takes the steps that are due.
  void run();
  void submit(CatalogFollower::Plan plan, CatalogFollower::Done done);
  bool healthy() const { return supervisor.view().settled && follower_.following(); }
  Catalog catalog() const;

  std::set<NodeId> compared_with;
  bool must_restart = false;

 private:
  EtcdSupervisor::Host supervisors_host();
  void save();

  World& world_;
  const NodeId id_;
  const ClusterFile file_;
  Disk& disk_;
  CarelessEtcd etcd_;
  CatalogCopy copy_;
  CatalogFollower follower_;
  Time next_look_;
  Time next_follow_;
  Time next_save_;
  bool busy_ = false;

 public:
  EtcdSupervisor supervisor;
};

/// Machines, a clock and a network, all driven by one seed.
class World {
 public:
  World(uint64_t seed, NodeId nodes, Bug bug);

  Member member(NodeId id) const;
  /// Puts it in the cluster file, with an empty disk.
  void add_machine(NodeId id);
  void start(NodeId id);
  void crash(NodeId id);
  bool connected(NodeId one, NodeId other) const;
  /// Advances the clock by one step.
  void tick();
  /// Between two requests of a node's, others may act, or it may crash.
  void interrupt();
  void count(const std::string& event) { ++counters[event]; }

  Dice dice;
  const Bug bug;
  const bool has_racks;  ///< Each two ids are one, so machines that are added displace voters.
  Time now = Time() + std::chrono::hours(1);
  ClusterFile file{.name = "simulated"};
  EtcdNetwork etcd{dice};
  std::map<NodeId, Disk> disks;
  std::map<NodeId, std::unique_ptr<Process>> running;
  bool crashes_in_mid_step = false;
  std::map<std::string, uint64_t> counters;

 private:
  void exchange_stamps();

  int depth_ = 0;
};

}  // namespace seamgrid::sim
