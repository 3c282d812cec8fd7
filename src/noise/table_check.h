#pragma once

#include "noise/noise_table.h"

namespace seamgrid {

/// Throws `Error` unless drawing from the table stays within its own arrays, its `target_span`, and so many
/// sets of observables. It may hold anything.
void check_table(const NoiseTable& table, size_t observable_sets);

/// The most errors that a checked table draws in a round. Those with very many targets count as several.
uint64_t most_draws(const NoiseTable& table);

}  // namespace seamgrid
