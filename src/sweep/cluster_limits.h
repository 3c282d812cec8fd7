#pragma once

#include "sweep/plan.h"

namespace seamgrid {

/// Throws `Error` if a cluster would refuse the caller, the entries' users, or such streams. An empty
/// `cluster_file` stands for the sweep's own nodes. A cluster that doesn't answer is judged by its file, with
/// a warning.
void check_cluster_limits(std::vector<PreparedEntry> entries, std::optional<double> seconds,
                          const Path& cluster_file);

}  // namespace seamgrid
