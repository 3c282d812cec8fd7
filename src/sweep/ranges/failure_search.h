#pragma once

#include "sweep/ranges/range_decoder.h"

namespace seamgrid {

/// Decodes the shots from `first` up to `end` on all cores, and returns the first `most` that fail. It finds
/// none if a shot is past `kMostShotWork`.
std::vector<uint64_t> first_failed_shots(const ShotSource& source, uint64_t first, uint64_t end,
                                         uint64_t most);

}  // namespace seamgrid
