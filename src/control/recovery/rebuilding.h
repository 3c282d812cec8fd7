#pragma once

// The catalog that a recovery would found, from what the nodes have said. None of it changes the cluster.

#include "catalog/recovery.h"
#include "control/cluster_status.h"

namespace seamgrid {

/// `unknown` has the answers of the machines that only the cluster file names. Adds them to `status`, and
/// takes out those whom they replace, and those that the operator has `named_gone`.
RebuiltCatalog rebuild_from(const ClusterFile& file, ClusterStatus& status,
                            std::map<NodeId, Answer<NodeStatus>> unknown, uint64_t base,
                            const std::set<NodeId>& named_gone = {});

/// Those that may have lost rounds, whether or not their replicas have them in doubt.
std::map<StreamId, StreamRecord> streams_at_risk(const ClusterStatus& status, const RebuiltCatalog& rebuilt);

/// Throws `Error` if another machine would take the place of a member that isn't in `gone`. A
/// removed machine that was wiped, and that an old cluster file names, looks just like a successor.
void check_swaps(const RebuiltCatalog& rebuilt, const std::set<NodeId>& gone);

uint64_t next_base(const ClusterStatus& status);
/// Of the nodes with room, the one with the oldest etcd founds, since it couldn't join a newer one.
NodeId founder(const ClusterStatus& status, const RebuiltCatalog& rebuilt);
/// Without `replicas`, the members that came after the copy from which a stream was brought back.
std::set<NodeId> members_lacking_streams(const ClusterStatus& status, const RebuiltCatalog& rebuilt);
std::set<StreamId> nameless_streams(const ClusterStatus& status, const Catalog& rebuilt);

}  // namespace seamgrid
