#pragma once

#include <functional>
#include <set>

#include "sweep/unlogged.h"

namespace seamgrid {

struct SweepOptions {
  Path workload;
  WorkloadChanges changes;
  Path out;
  Path cluster_file;  ///< Empty for a local cluster that lasts as long as the sweep.
  FailureSaving failures;
  bool plots = true;
  std::set<std::string> ended_runs;  ///< The tags of earlier runs which the user knows to have ended.
  /// Called once the models are built and `out` is ours, with no other thread running.
  std::function<void()> on_ready = [] {};
  /// See `RunOptions`.
  std::function<int()> stop_requests = [] { return 0; };
};

/// Reads the workload, builds its models, and says what it would do. Throws `Error` if it can't run.
/// `describe_needs` says what its logged entries take.
void check_sweep(const SweepOptions& options,
                 const std::function<std::string(const std::vector<PreparedEntry>&)>& describe_needs);

/// Runs the workload, writes the results and prints them. Returns whether every saved round got a right
/// correction.
bool run_sweep(const SweepOptions& options);

// Steps that a job takes too.

/// Below 2^53, so that TOML and every JSON reader keep it whole.
uint64_t fresh_seed();
/// `prepare_entries`, showing its progress.
std::vector<PreparedEntry> build_models(const Workload& workload, ModelCache& cache, StatusLine& status);

struct RunOrigin {
  std::time_t started = 0;
  uint64_t seed = 0;
  double scale = 1;
  Path source;  ///< The workload's file.
  std::string stim_version;
};
/// For run.json.
nlohmann::ordered_json run_record(const Workload& workload, const RunOrigin& origin,
                                  const std::vector<PreparedEntry>& entries, const EntriesByPath& paths);
/// Prints the fits. It only warns if it can't make them.
void plot_and_fit(const Path& out);

}  // namespace seamgrid
