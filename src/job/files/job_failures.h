#pragma once

#include "job/job_plan.h"

namespace seamgrid {

/// Draws the failed shots that a run's report names, and writes them and their replays into `out`. A point
/// of which `out` has as many is left alone.
void fetch_failed_shots(const JobRun& run, const JobPlan& plan, const nlohmann::ordered_json& report,
                        const ReadJobFile& read, const Path& out);

}  // namespace seamgrid
