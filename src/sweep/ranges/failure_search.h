#pragma once

#include "sweep/check/shot_span.h"
#include "sweep/ranges/range_decoder.h"

namespace seamgrid {

/// Decodes the span's shots on all cores, and returns where the first `most` that fail start.
std::vector<Position> first_failed_shots(ShotSource source, const ShotSpan& span, uint64_t most);

}  // namespace seamgrid
