#pragma once

#include "base/file.h"
#include "control/control_machine.h"

namespace seamgrid {

/// A `JobHost` on the real machine: files in `data_dir`/jobs, and a generator's process for so many cores.
/// That reaches its node through the outside of a `Door`.
std::unique_ptr<JobService> make_local_job_host(const ClusterFile& cluster, NodeId self, const Path& data_dir,
                                                uint32_t cores, const Fd& door,
                                                const ControlBackend& control);

}  // namespace seamgrid
