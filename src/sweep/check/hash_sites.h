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

/// The items are words of `EdgeEnds::packed`.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(uint64_t hash_edges(RoundsView packed, Sites sites))

}  // namespace seamgrid
