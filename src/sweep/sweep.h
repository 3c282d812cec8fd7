#pragma once

#include <functional>

#include "sweep/results/failed_shots.h"
#include "sweep/workload.h"

namespace seamgrid {

struct SweepOptions {
  Path workload;
  WorkloadChanges changes;
  Path out;
  Path cluster_file;  ///< Empty for a local cluster that lasts as long as the sweep.
  FailureSaving failures;
  /// Called once the models are built and `out` is ours, with no other thread running.
  std::function<void()> on_ready = [] {};
  /// See `RunOptions`.
  std::function<int()> stop_requests = [] { return 0; };
};

/// Reads the workload, builds its models, and says what it would do. Throws `Error` if it can't run.
void check_sweep(const SweepOptions& options);

/// Runs the workload, writes the results and prints them. Returns whether every saved round got a right
/// correction.
bool run_sweep(const SweepOptions& options);

}  // namespace seamgrid
