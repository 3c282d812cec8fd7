#pragma once

#include "sweep/devices/model_cache.h"
#include "sweep/results/out_directory.h"
#include "sweep/run/run.h"

namespace seamgrid {

/// A workload's entry with its model built.
struct PreparedEntry {
  StreamEntry entry;
  std::shared_ptr<const Device> device;
  SweepPoint point;
};

/// Builds the models. Throws `Error` if an entry can't run. `on_progress` gets the number of entries done.
std::vector<PreparedEntry> prepare_entries(const Workload& workload, ModelCache& cache,
                                           const std::function<void(size_t)>& on_progress);

/// What sets one run apart from the others that it is added to.
struct RunIdentity {
  uint64_t seed = 0;
  uint32_t number = 1;  ///< Within its output directory.
  std::string tag;      ///< Keeps its streams' names apart from any other sweep's.
  std::string cluster;  ///< As in `OpenStream`.
};

/// Gives each stream its name and noise. Adds the entries' points to `tallies`, and the streams, in the same
/// order, to the end of its `open_streams`.
std::vector<NamedPlan> plan_streams(const std::vector<PreparedEntry>& entries, const RunIdentity& run,
                                    Tallies& tallies);

/// What the entries with a clock are expected to send.
double clocked_defects_per_s(const std::vector<PreparedEntry>& entries);

/// What the entries ask of a cluster, in a few lines.
std::string describe(const Workload& workload, const std::vector<PreparedEntry>& entries);

}  // namespace seamgrid
