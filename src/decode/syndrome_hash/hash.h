#pragma once

// A hash of a set of detectors: the XOR of a bijection of each one's *key*, which is its round << 15 | its
// number in the round. So edges cancel defects only if the hash of all their ends is that of the defects.

#include <span>

#include "base/lanes/instruction_set.h"
#include "decode/kernel/buffer.h"
#include "rounds/round_lists.h"

namespace seamgrid::syndrome_hash {

constexpr uint32_t kRoundShift = 15;
/// An edge's *ends* are the key of `from` | that of `to` << 16, counted from its own round.
constexpr uint32_t kNoEnd = 0xFFFF;

constexpr uint32_t kFirstFactor = 0x9E3779B1;
constexpr uint32_t kSecondFactor = 0x85EBCA77;
constexpr uint32_t hash_of(uint32_t key) {
  const uint32_t product = (key + 1) * kFirstFactor;
  return (product ^ product >> 15) * kSecondFactor;
}

struct Input {
  const uint32_t* ends;                  ///< Of all kinds' edges.
  std::span<const uint32_t> first_ends;  ///< By round: where its kind's start.
  RoundsView defects;
  RoundsView edges;
};

struct Scratch {
  kernel::Column keys;
  kernel::Column first_ends;
};

}  // namespace seamgrid::syndrome_hash

namespace seamgrid {
/// Of the defects and the edges' ends together.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(uint32_t hash_syndrome(const syndrome_hash::Input& input,
                                                           syndrome_hash::Scratch& scratch))
}  // namespace seamgrid
