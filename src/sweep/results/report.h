#pragma once

#include "sweep/results/tallies.h"
#include "sweep/run/run.h"

namespace seamgrid {

/// The contents of report.json: what this run did, and the error rates of all runs together.
nlohmann::ordered_json make_report(const std::vector<NamedPlan>& plans, const RunOutcome& outcome,
                                   const Tallies& tallies);

/// A report's `points`.
nlohmann::ordered_json points_json(const Tallies& tallies);

/// As a report gives delays: `p50`, `p99`, `p999` and `max`, in milliseconds.
nlohmann::ordered_json quantiles(const Histogram& delays);

/// Whether a report shows every saved round corrected, and nothing wrong.
bool is_sound(const nlohmann::ordered_json& report);

}  // namespace seamgrid
