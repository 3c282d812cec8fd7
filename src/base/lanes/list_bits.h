#pragma once

#include <bit>

#include "base/lanes/target.h"

SG_BEGIN_LANES

/// Stores `base` plus the place of each set bit, lowest first, and returns the end of them. Sixteen more
/// words may change.
SG_INLINE uint32_t* list_bits(uint32_t* to, uint64_t bits, uint32_t base) {
  uint32_t* const end = to + std::popcount(bits);
  do {
#pragma GCC unroll 4
    for (int i = 0; i < 4; i++, bits &= bits - 1) *to++ = base + std::countr_zero(bits);
  } while (bits != 0);
  return end;
}

SG_END_LANES
