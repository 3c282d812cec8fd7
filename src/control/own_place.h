#pragma once

// Whether a node's directory belongs where its cluster file puts it.

#include "catalog/catalog.h"
#include "control/data_directory.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// Whether most of the cluster file's nodes are a working cluster of another identity than `own`.
bool is_outnumbered(uint64_t own, const ClusterFile& cluster, const std::map<NodeId, EtcdReport>& answers);

bool is_listed_elsewhere(const Member& node, const std::map<NodeId, Member>& members);

/// What a caller says of the cluster that it means. Each is 0 if it doesn't say.
struct MeantCluster {
  uint64_t id = 0;
  size_t nodes = 0;
};

/// Throws `Unavailable` if the caller means another cluster, by its id or by knowing of far more nodes. Wiped
/// nodes with the file from before their cluster grew can't tell that they aren't new. Where the catalog may
/// have forgotten some nodes, those that the disk has known count.
void check_is_callers_cluster(const Catalog& catalog, const ClusterFile& cluster,
                              const DataDirectory& directory, const MeantCluster& meant);
/// Throws `Unavailable` if the node's file has other machines in place of half of the members. Its callers
/// then mean those, and the members may be a live cluster of which this is a backup. The file's `id` is no
/// excuse, since a copy that is edited by hand keeps it.
void check_is_files_cluster(const Catalog& catalog, const ClusterFile& cluster,
                            const DataDirectory& directory);

/// A directory whose catalog has this node at another address may be a copy of one that runs there, and all
/// the addresses in it those of a live cluster. So may one that has half of the nodes elsewhere, or some that
/// have since removed this one, and one whose file has dropped half of the nodes since its last run, or has
/// another cluster's `id`. No node may start on it, until the cluster file's nodes show that it is only old,
/// or is another cluster's and can be set aside. Returns at once for any other directory. A copy that doesn't
/// say what its last file had is taken to have had all members.
void wait_for_own_place(const Path& data_dir, const ClusterFile& cluster, NodeId self, bool is_copy);

}  // namespace seamgrid
