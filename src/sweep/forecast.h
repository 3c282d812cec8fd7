#pragma once

#include "sweep/plan.h"

namespace seamgrid {

/// Tries each of these unlogged entries for a moment. Returns a table of about how long each takes to meet
/// its stop rules, and names those that never would. The `cache` keeps what splitting has shown.
std::string forecast(const std::vector<PreparedEntry>& entries, std::optional<double> seconds,
                     const ModelCache& cache);

}  // namespace seamgrid
