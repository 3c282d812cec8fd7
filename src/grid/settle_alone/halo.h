#pragma once

// A unit's halo is the part of its neighbours' boxes that it decodes along with its own, so that both usually
// find the same clusters on their border at the first try. Its size never changes a correction.

#include <algorithm>
#include <cstdint>

namespace seamgrid {

constexpr uint32_t kHaloEdges = 3;

/// Clusters on a seam last for tens of rounds, so thick slices look further.
inline uint32_t halo_rounds(uint32_t slice_rounds) {
  constexpr uint32_t kLeast = 4;
  constexpr uint32_t kMost = 32;
  return std::clamp(slice_rounds / 3, kLeast, kMost);
}

}  // namespace seamgrid
