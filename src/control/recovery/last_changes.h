#pragma once

#include "catalog/recovery.h"
#include "control/cluster_status.h"

namespace seamgrid {

/// The end of a log that may have been confirmed, or never committed. No node that answers can tell.
struct UnsureTail {
  Catalog before;
  Catalog after;
};

/// Brings the nodes' copies in `status` up to what their etcd's files hold, and returns what is left over.
///
/// Invariant: a deletion reaches a copy only if some member knew it to be committed, or if Raft could still
/// commit it. Otherwise the absent may have dropped it, and taken rounds for that stream ever since.
std::vector<UnsureTail> take_last_changes(ClusterStatus& status, const std::map<NodeId, LastChanges>& read);

/// Takes its changes to users, certificates and jobs, which destroy nothing, and logs the deletions that it
/// leaves undone. The journals have the streams that it made or moved, if that came about.
void keep_unsure_changes(RebuiltCatalog& rebuilt, const UnsureTail& tail);

}  // namespace seamgrid
