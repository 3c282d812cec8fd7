#pragma once

#include "sim/client.testing.h"

namespace seamgrid::simulator {

// Judgements of the nodes' own state. Each throws `Violation`.

/// At any time: no node takes a stream for deleted that its user still has, or has one that was deleted come
/// back. Each stream has all its copies, on different members.
void audit_catalogs(Cluster& cluster, std::deque<Client>& clients);
/// Unless a disk has lost data: if all lost power now, a majority of each stream's replicas would still hold
/// all that was acknowledged.
void audit_disks(Cluster& cluster, std::deque<Client>& clients);
/// Whether etcd has the right number of voters, and no other members. There must be only one cluster of it.
bool etcd_is_whole(Cluster& cluster);
/// Whether each node's catalog has just the running streams, and each node keeps just those placed on it.
bool nodes_agree_with_users(Cluster& cluster, std::deque<Client>& clients, bool job_runs);

/// The nodes that vote, by the etcd that has got furthest.
std::vector<NodeId> voters_of(Cluster& cluster);
/// Whether no other set of as many nodes has fewer pairs in one rack, by the cluster file and brute force.
/// Having fewer of `shunned` counts first.
bool is_spread(const ClusterFile& file, const std::vector<NodeId>& nodes,
               const std::set<NodeId>& shunned = {});
bool voters_are_spread(Cluster& cluster);
/// And none is moving.
bool streams_are_spread(Cluster& cluster);

}  // namespace seamgrid::simulator
