#pragma once

#include "base/lanes/lanes.h"
#include "noise/list_flagged.h"

SG_BEGIN_LANES

uint32_t* list_flagged(const uint8_t* flags, uint32_t count, uint32_t* places) {
  uint32_t first = 0;
  for (; first + 64 <= count; first += 64) places = list_bits(places, match_bytes(flags + first, 1), first);
  return list_bits(places, match_bytes(flags + first, 1) & ~(UINT64_MAX << (count - first)), first);
}

SG_END_LANES
