#pragma once

// Whether a node's directory belongs where its cluster file puts it.

#include "catalog/catalog.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// Whether most of the cluster file's nodes are a working cluster of another identity than `own`.
bool is_outnumbered(uint64_t own, const ClusterFile& cluster, const std::map<NodeId, EtcdReport>& answers);

bool is_listed_elsewhere(const Member& node, const std::map<NodeId, Member>& members);

/// Throws `Unavailable` if a caller that knows of so many nodes must mean another cluster. A wiped node with
/// the file from before its cluster grew can't tell that it isn't new. Where the catalog may have
/// forgotten some, those that the disk has known count.
void check_is_callers_cluster(const Catalog& catalog, const ClusterFile& cluster, size_t disks_nodes,
                              size_t callers_nodes);
/// Throws `Unavailable` if the node's file has other machines in place of half of the members. Its callers
/// then mean those, and the members may be a live cluster of which this is a backup.
void check_is_files_cluster(const Catalog& catalog, const ClusterFile& cluster);

/// A directory whose catalog has this node at another address may be a copy of one that runs there, and all
/// the addresses in it those of a live cluster. So may one that has half of the nodes elsewhere, or some that
/// have since removed this one, and one whose file has dropped half of the nodes since its last run. No node
/// may start on it, until the cluster file's nodes show that it is only old, or is another cluster's and can
/// be set aside. Returns at once for any other directory. A copy that doesn't say what its last file had is
/// taken to have had all members.
void wait_for_own_place(const Path& data_dir, const ClusterFile& cluster, NodeId self, bool is_copy);

}  // namespace seamgrid
