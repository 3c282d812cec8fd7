#pragma once

#include <set>

#include "sweep/devices/model_cache.h"
#include "sweep/results/tallies.h"
#include "sweep/run/run.h"
#include "sweep/shot_shares.h"

namespace seamgrid {

/// A workload's entry with its model built.
struct PreparedEntry {
  StreamEntry entry;
  std::shared_ptr<const SimulatedDevice> device;
  Round shot_length = kEndless;  ///< In the model's rounds.
  SweepPoint point;
};

/// Builds the models. Throws `Error` if an entry can't run. `on_progress` gets the number of entries done.
std::vector<PreparedEntry> prepare_entries(const Workload& workload, ModelCache& cache,
                                           const std::function<void(size_t)>& on_progress);

/// Gives an entry the point that results have for it whose `noise_id` lacks the shot's length, if its
/// `strong_id` is among the `known`. Its shots then go on adding to that one. Also sets
/// `SweepPoint::replaces`.
void continue_known_points(const std::set<std::string>& known, std::vector<PreparedEntry>& entries);

/// Gives each stream its name, its noise and its share of `max_shots`. `tallies` must have the entries'
/// points. It gains the run, and the streams, in the same order, at the end of its `open_streams`.
std::vector<NamedPlan> plan_streams(const std::vector<PreparedEntry>& entries, const OpenRun& run,
                                    std::optional<double> seconds, Tallies& tallies,
                                    DivideShots divide = divide_max_shots);

/// What the entries with a clock are expected to send.
double clocked_defects_per_s(const std::vector<PreparedEntry>& entries);

/// Such as "for up to 5 min".
std::string duration_text(const Workload& workload);

/// What the entries ask of a cluster, in a few lines.
std::string describe(const Workload& workload, const std::vector<PreparedEntry>& entries);

}  // namespace seamgrid
