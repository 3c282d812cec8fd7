#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/fields.h"
#include "decode/gap/gap.h"

namespace seamgrid {

/// Of the shots whose least gap is in one bin.
struct GapCount {
  uint64_t shots = 0;
  uint64_t errors = 0;
  SG_FIELDS(shots, errors)
  bool operator==(const GapCount&) const = default;
};

/// Gaps below 16 have a bin each, and each doubling from there has eight. The last takes all from 512 on.
constexpr size_t gap_bin(Gap gap) {
  const uint32_t capped = std::min<uint32_t>(gap, 512);
  const size_t dropped_bits = std::max<size_t>(std::bit_width(capped), 4) - 4;
  return 8 * dropped_bits + (capped >> dropped_bits);
}
constexpr Gap least_gap_in(size_t bin) { return bin < 16 ? bin : (8 + bin % 8) << (bin / 8 - 1); }
constexpr size_t kGapBins = gap_bin(kInfiniteGap) + 1;
static_assert(least_gap_in(gap_bin(15)) == 15 && least_gap_in(gap_bin(17)) == 16 &&
              least_gap_in(gap_bin(103)) == 96 && least_gap_in(kGapBins - 1) == 512);

}  // namespace seamgrid
