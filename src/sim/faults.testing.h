#pragma once

#include "sim/client.testing.h"

namespace seamgrid::simulator {

/// Chooses faults that the promises cover.
class Faults {
 public:
  /// `foreign_disks` are by node, and may be empty.
  Faults(Cluster& cluster, std::deque<Client>& clients, std::vector<DiskImage> foreign_disks)
      : cluster_(cluster),
        world_(cluster.world),
        clients_(clients),
        foreign_disks_(std::move(foreign_disks)) {}

  /// Call it while all nodes are healthy. It lets time pass until each has told its peers of a later state,
  /// and then allows a minority of disks to be emptied or put back to this one.
  void allow_data_loss();
  void forbid_data_loss() { images_.clear(); }

  /// One fault, which ends by itself. Any number of nodes may be struck at once.
  void strike();
  /// The same, but for seconds, on a node alone, and most often so that it is only slow.
  void strike_slowly();
  /// When all that have struck will be over.
  Time calm_at() const { return calm_at_; }

  /// Call it while all nodes are healthy. It harms a minority until `heal`.
  void strike_for_good();
  void heal();

 private:
  /// Of the smallest set that needs a majority: a stream's replicas, or etcd's voters.
  size_t minority() const;
  Server& any_server();
  void note(std::string_view what, HostId host);
  void restart_after(Duration span, Server& server);

  void strike_process(Server& server, Duration span);
  void strike_network(Server& server, Duration span);
  void strike_disk(Server& server, Duration span);
  /// It neither fails nor is well.
  void strike_grey(Server& server, Duration span);
  void strike_client(Client& client, Duration span);
  void lose_data(Server& server, Duration span);
  void lose_all_power(Duration span);
  void partition(Duration span);
  void cut_link(HostId one, HostId other, Duration span);
  void harm_for_good(Server& server);

  Cluster& cluster_;
  World& world_;
  std::deque<Client>& clients_;
  const std::vector<DiskImage> foreign_disks_;
  std::map<NodeId, DiskImage> images_;  ///< Of the nodes that may lose data.
  Time calm_at_;
};

}  // namespace seamgrid::simulator
