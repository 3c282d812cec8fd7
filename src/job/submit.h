#pragma once

#include "control/administration.h"
#include "sweep/results/failed_shots.h"
#include "sweep/workload.h"

namespace seamgrid {

/// The help of `--save_failures`.
constexpr const char* kFailedShotsOfAJob =
    "Saves up to N shots with logical errors for each point without a clock, and 10,000 a run";

/// Builds the workload's models, saves them on the cluster, and queues it: as a new job, or as another run of
/// the job `extended`. Returns the job's id. Throws `Error` with the cause if it can't run there.
std::string submit_job(const Administration& cluster, const Path& workload, const WorkloadChanges& changes,
                       const FailureSaving& failures, const std::string& extended = "");

}  // namespace seamgrid
