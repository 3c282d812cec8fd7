#pragma once

// A machine that was added after a backup may return with its disk once the restored cluster is in service.
// Where the two histories can't be joined, the one in service stands. See journal/decisions/late-machines.md.

#include "control/control_messages.h"

namespace seamgrid {

/// Throws `Error`, saying how to save the machine's data, if its history has had a later recovery than the
/// catalog in service. It would follow no such catalog, and a rebuild would start from its own.
void check_has_no_later_recovery(const Catalog& in_service, NodeId id, const Catalog& late);
/// The same, and also if a recovery without it has missed a stream's move to other machines than have it now.
/// No replica would answer it, or learn of the move, so it could never catch up.
void check_can_join(const Catalog& in_service, NodeId id, const NodeStatus& late);

}  // namespace seamgrid
