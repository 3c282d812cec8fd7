#pragma once

#include "catalog/changes.h"
#include "job/lead/lead_machine.h"

namespace seamgrid {

/// Gathers a run's last cursors from `nodes`, saves its result on most `keepers`, and returns `end` with
/// that. A run that has wrong counts ends as failed. It blocks, and throws `Unavailable` if some of the
/// counts must be waited for. `reached` is as in `Roster`.
AdvanceRun save_result(LeadMachine& machine, const std::map<NodeId, Member>& nodes,
                       const std::map<NodeId, Member>& keepers, const std::set<NodeId>& reached,
                       const PlannedRun& run, RunCounts counts, AdvanceRun end);

}  // namespace seamgrid
