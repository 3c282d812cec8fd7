#pragma once

// The operator's order to found a cluster. See "Starting etcd" in docs/internals/catalog.md.

#include "control/cluster_status.h"

namespace seamgrid {

/// Whether empty nodes with this file await the order. They can't tell a first start from one after they were
/// wiped and all later machines fell silent. Without an `id`, they found by themselves only if there are
/// three or more, or if all are on this machine and its folder of credentials shows no other node.
bool needs_order_to_found(const ClusterFile& cluster);

/// If all nodes answer and are empty, gives the order to those that await it. Throws `Error` if one refuses.
void order_founding(const ControlClient& client, const ClusterStatus& status);

/// Marks the file so that no node founds with it unasked, waits for its nodes, has them found a cluster, and
/// writes that cluster's id into the file. A cluster that already runs only gets its id written. It can be
/// interrupted and run again. Returns false if the file had the id already.
bool init_cluster(const Path& cluster_file, Duration timeout);

}  // namespace seamgrid
