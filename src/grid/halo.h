#pragma once

// A unit's halo is the part of its neighbours' boxes that it decodes along with its own, so that both usually
// find the same clusters on their border at the first try. Its size never changes a correction.

#include <algorithm>
#include <cstdint>

namespace seamgrid {

constexpr uint32_t kHaloEdges = 3;
/// At least 2, since an edge's partner may end two rounds after it.
constexpr uint32_t kHaloRounds = 4;

/// Clusters on a seam last for tens of rounds, so a column with one looks further.
inline uint32_t seam_halo_rounds(uint32_t slice_rounds) {
  constexpr uint32_t kMost = 32;
  return std::clamp(slice_rounds / 3, kHaloRounds, kMost);
}

}  // namespace seamgrid
