#pragma once

// The two bit streams of a block of codec.cc. The portable functions take any block. The others take the
// usual ones with vectors, and leave the rest to those.

#include "base/bytes.h"
#include "base/lanes/instruction_set.h"
#include "base/scratch.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// With these, a gap's low bits are within the four bytes from its first.
constexpr uint32_t kMaxLowBits = 24;
constexpr size_t kMaxRiceBytes = 1 << 27;
/// Readers and writers may touch this many bytes past the streams.
constexpr size_t kRiceSlack = 64;

struct RiceCode {
  /// The low bits, and then the unary parts: at most kMaxRiceBytes. kRiceSlack 0s follow.
  ByteView bytes;
  uint32_t low_bits;
  uint32_t items;  ///< `bytes` has room for their low bits.

  size_t low_bytes() const { return (size_t{items} * low_bits + 7) / 8; }
};

/// Writes both streams, and returns their end.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(uint8_t* write_rice(RoundsView lists, uint32_t low_bits, uint8_t* to))

/// Appends rounds to `out`. Round r has the code's items starts[r] up to starts[r + 1]. Returns false if the
/// unary parts are cut off or an item is too large.
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(bool read_rice(const RiceCode& code, std::span<const uint32_t> starts,
                                                   RoundLists& out))

/// Fills bytes from their lowest bit. It may change 8 bytes past its end.
class BitWriter {
 public:
  static constexpr uint32_t kMostAtOnce = 56;

  explicit BitWriter(uint8_t* to) : at_(to) {}

  [[gnu::always_inline]] void append(uint64_t bits, uint32_t count) {
    pending_ |= bits << used_;
    used_ += count;
    store_unaligned(at_, pending_);
    at_ += used_ / 8;
    pending_ >>= used_ & ~7U;
    used_ %= 8;
  }
  /// That many 0s, and then a 1.
  [[gnu::always_inline]] void append_unary(uint32_t zeros) {
    for (; zeros >= kMostAtOnce; zeros -= kMostAtOnce) append(0, kMostAtOnce);
    append(uint64_t{1} << zeros, zeros + 1);
  }
  uint8_t* end() const { return at_ + (used_ != 0); }

 private:
  uint8_t* at_;
  uint64_t pending_ = 0;
  uint32_t used_ = 0;  ///< Bits of `pending_`, which belong at `at_`. Below 8 between calls.
};

}  // namespace seamgrid
