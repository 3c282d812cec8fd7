#pragma once

#include "decode/kernel_model.h"

namespace seamgrid::kernel {

/// A copy of the model's kernel tables in which a whole shot of this length is the one round of a shot of
/// length
/// 1. Its detectors and edges are numbered round after round. It gives the same edges, but lists them part by
/// part. The shot must have under 2^15 detectors.
Blob flat_tables(const KernelModel& model, Round shot_length);

}  // namespace seamgrid::kernel
