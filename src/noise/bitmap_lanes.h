#pragma once

// The functions of bitmap.h. Each draw_*.cc compiles them for an instruction set.

#include "base/lanes/lanes.h"
#include "base/scratch.h"
#include "noise/bitmap.h"

SG_BEGIN_LANES

void flip_bits(std::span<const uint16_t> bits, uint64_t* bitmap) {
#pragma GCC unroll 8
  for (const uint32_t bit : bits) bitmap[bit / 64] ^= uint64_t{1} << bit % 64;
}

size_t list_rounds(std::span<const PlannedRound> rounds, const uint64_t* bitmap, uint32_t start,
                   uint32_t* defects, uint32_t* ends) {
  uint32_t* to = defects;
  for (const PlannedRound& round : rounds) {
    const uint64_t* word = bitmap + round.offset / 64;
    const uint32_t shift = round.offset % 64;
    const uint32_t detectors = round.table->detectors;
    uint32_t first = 0;
    for (; first + 64 <= detectors; first += 64, ++word)
      to = list_bits(to, word[0] >> shift | word[1] << 1 << (63 - shift), first);
    const uint64_t last = word[0] >> shift | word[1] << 1 << (63 - shift);
    to = list_bits(to, last & ~(UINT64_MAX << (detectors - first)), first);
    *ends++ = start + (to - defects);
  }
  return to - defects;
}

SG_END_LANES
