#pragma once

// The loops of fingerprint.cc.

#include "base/lanes/instruction_set.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// Round r's detector d has the site `first + (r << detector_bits) + d`.
struct Sites {
  uint32_t first;
  uint32_t detector_bits;
};

SG_DECLARE_FOR_EACH_INSTRUCTION_SET(uint64_t hash_detectors(RoundsView detectors, Sites sites))

/// Round r has the `EdgeEnds::packed` words from starts[r] - starts[0] on, and sixteen more can be read after
/// the last. `all` gets the XOR of the words.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(uint64_t hash_edges(const uint32_t* packed,
                                                        std::span<const uint32_t> starts, Sites sites,
                                                        uint32_t& all))

}  // namespace seamgrid
