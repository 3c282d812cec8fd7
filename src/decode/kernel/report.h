#pragma once

// What a finished run tells its caller.

#include "decode/kernel/run.h"

namespace seamgrid::kernel {

void report_edges(const Run& run, std::vector<SlabEdge>& edges);

/// Leaves the run's links changed.
void report_growth(Run& run, Growth& growth);

}  // namespace seamgrid::kernel
