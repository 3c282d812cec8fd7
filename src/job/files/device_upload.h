#pragma once

#include "job/files/job_files.h"
#include "job/job_plan.h"

namespace seamgrid {

/// Checks a run's devices as the generators will, fills in `plan.devices`, and saves them on most of `nodes`.
/// Returns `JobRun::devices`. `show` is told how far it has got. Throws as `JobFileUpload` does.
JobFile upload_devices(const std::vector<const SimulatedDevice*>& devices, RunTag run, JobPlan& plan,
                       const ControlClient& client, const std::map<NodeId, Member>& nodes,
                       const std::function<void(const std::string&)>& show);

}  // namespace seamgrid
