#pragma once

// The operations that AVX2 shares with portable code, for want of an instruction that compresses bytes.

#include "decode/kernel/rows/common.h"

SG_BEGIN_KERNEL

/// Calls `use` with a reader of `bytes` by the `Blend` at this offset. Returns false if there is none.
SG_INLINE bool with_blend(const Tables& /*tables*/, Offset /*offset*/, const uint8_t* /*bytes*/,
                          const auto& /*use*/) {
  return false;
}

/// `list_bits` for a word with a few bits.
SG_INLINE uint32_t* list_few_bits(uint32_t* to, uint64_t bits, uint32_t base) {
  uint32_t* const end = to + std::popcount(bits);
  volatile uint32_t* next = to;  // Building a vector of them takes longer.
  do {
#pragma GCC unroll 4
    for (int i = 0; i < 4; i++, bits &= bits - 1) *next++ = base + lowest(bits);
  } while (bits != 0);
  return end;
}

/// Finds those of the `size` bytes at `from` that aren't 0. It appends them to `bytes`, and their places from
/// `base` on to `places`. Both had `found` items, and their new size is returned.
SG_INLINE size_t list_bytes(const uint8_t* from, size_t size, uint32_t base, uint32_t* places, uint8_t* bytes,
                            size_t found) {
  const auto take = [&](uint64_t any) SG_INLINE_LAMBDA {
    const size_t end = found + std::popcount(any);
    do {
#pragma GCC unroll 4
      for (int k = 0; k < 4; k++, found++, any &= any - 1) {
        places[found] = base + lowest(any);
        bytes[found] = from[lowest(any)];
      }
    } while (any != 0);
    found = end;
  };
  for (; size > 64; from += 64, base += 64, size -= 64) take(~match_bytes(from, 0));
  take(~match_bytes(from, 0) & first_bits(size));
  return found;
}

/// `number_edges` for bytes that have one bit each.
SG_INLINE void number_lone_edges(uint64_t bits, const uint32_t* numbers, uint32_t* to) {
  std::array<uint8_t, kLanes> bytes{};
  store_as(bytes.data(), bits);
  const Vec number = load(numbers);
  store(to, (number >> 8) + count_bits(number & (load(bytes.data()) - 1) & 255));
}

/// Stores the edges of eight bytes of a plane, given their `RoundTables::numbers`. Sixteen more words may
/// change.
SG_INLINE void number_edges(uint64_t bits, const uint32_t* numbers, uint32_t* to) {
  // Nearly always each byte has one edge.
  if (std::popcount(bits) == 8 && bits >> 56 != 0) [[likely]]
    return number_lone_edges(bits, numbers, to);
  for (; bits != 0; bits &= bits - 1) {
    const uint32_t number = numbers[lowest(bits) / 8];
    *to++ = (number >> 8) + std::popcount(number & ((1U << lowest(bits) % 8) - 1));
  }
}

SG_END_KERNEL
