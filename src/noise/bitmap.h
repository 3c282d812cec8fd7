#pragma once

#include "noise/choose.h"

namespace seamgrid {

SG_DECLARE_FOR_EACH_INSTRUCTION_SET(void flip_bits(std::span<const uint16_t> bits, uint64_t* bitmap))

/// Stores the detectors of each round whose bits are set, and where each round's end, from `start` on. It may
/// read a word past the last round, and write 64 past its defects. Returns how many there are.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(size_t list_rounds(std::span<const PlannedRound> rounds,
                                                       const uint64_t* bitmap, uint32_t start,
                                                       uint32_t* defects, uint32_t* ends))

}  // namespace seamgrid
