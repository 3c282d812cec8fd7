#pragma once

// The functions of rice.h for the instruction set that the including file names.

#ifdef __x86_64__

#include "rounds/rice/read_lanes.h"
#include "rounds/rice/write_lanes.h"

#else

#include "base/lanes/target.h"
#include "rounds/rice/rice.h"

SG_BEGIN_LANES

uint8_t* write_rice(RoundsView lists, uint32_t low_bits, uint8_t* to) {
  return portable::write_rice(lists, low_bits, to);
}

bool read_rice(const RiceCode& code, std::span<const uint32_t> starts, RoundLists& out) {
  return portable::read_rice(code, starts, out);
}

SG_END_LANES

#endif
