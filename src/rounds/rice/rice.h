#pragma once

// The two bit streams of a block of codec.cc, written and read by vector code.

#include "base/bytes.h"
#include "base/lanes/instruction_set.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// With these, a gap's low bits are within the four bytes from its first.
constexpr uint32_t kMaxLowBits = 24;
/// With this, a bit's number fits a signed word.
constexpr size_t kMaxRiceBytes = 1 << 27;

struct RiceCode {
  ByteView bytes;  ///< The low bits, and then the unary parts. At most kMaxRiceBytes.
  uint32_t low_bits;
  uint32_t items;  ///< `bytes` has room for their low bits.
};

SG_DECLARE_FOR_EACH_INSTRUCTION_SET(void write_rice(RoundsView lists, uint32_t low_bits, Bytes& out))

/// Skips some items, and appends rounds of the given sizes, which `code.items` covers. Returns false if the
/// unary parts are cut off or an item is too large.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(bool read_rice(const RiceCode& code, uint32_t skip,
                                                   std::span<const uint32_t> sizes, RoundLists& out))

}  // namespace seamgrid
