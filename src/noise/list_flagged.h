#pragma once

#include "base/lanes/instruction_set.h"

namespace seamgrid {

/// Stores the place of each of `count` bytes that is 1, in order, and returns the end of them. It may read 64
/// bytes past the flags, and write 16 words past the end.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(uint32_t* list_flagged(const uint8_t* flags, uint32_t count,
                                                           uint32_t* places))

}  // namespace seamgrid
