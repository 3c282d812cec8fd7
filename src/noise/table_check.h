#pragma once

#include "noise/noise_table.h"

namespace seamgrid {

/// Throws `Error` unless drawing from the table stays within its own arrays, its `target_span`, and so many
/// sets of observables. It may hold anything.
void check_table(const NoiseTable& table, size_t observable_sets);

}  // namespace seamgrid
