#pragma once

// A machine that was added after a backup may return with its disk once the restored cluster is in service.
// Where the two histories can't be joined, the one in service stands. See journal/decisions/late-machines.md.

#include "control/cluster_status.h"

namespace seamgrid {

/// Throws `Error`, saying how to save a machine's data, if it has yet to join, and its history has had a
/// later recovery than the catalog in service. It would follow no such catalog, and a rebuild would start
/// from its own. If no catalog serves, and the two have parted, the operator must say which goes on.
void check_none_is_left_behind(const ClusterStatus& status,
                               const std::map<NodeId, Answer<NodeStatus>>& newcomers);
/// The same for one, and also if a recovery without it has missed a stream's move to other machines than have
/// it now. No replica would answer it, or learn of the move, so it could never catch up.
void check_can_join(const Catalog& in_service, NodeId id, const NodeStatus& late);

}  // namespace seamgrid
