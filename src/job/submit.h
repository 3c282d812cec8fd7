#pragma once

#include "control/administration.h"
#include "sweep/results/failed_shots.h"
#include "sweep/workload.h"

namespace seamgrid {

/// The help of `--save_failures`.
constexpr const char* kFailedShotsOfAJob =
    "Saves up to N shots with logical errors for each point without a clock, and 10,000 a run";

/// What a run is added to. At most one is set.
struct RunBasis {
  std::string job;  ///< It becomes another run of this job.
  Path results;     ///< It becomes a new job, which goes on from this directory's runs.
};

/// Builds the workload's models, saves them on the cluster, and queues it.
/// Returns the job's id. Throws `Error` with the cause if it can't run there.
std::string submit_job(const Administration& cluster, const Path& workload, const WorkloadChanges& changes,
                       const FailureSaving& failures, const RunBasis& basis);

}  // namespace seamgrid
