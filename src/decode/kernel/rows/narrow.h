#pragma once

// The operations that AVX2 shares with portable code, for want of an instruction that compresses bytes.

#include "decode/kernel/rows/common.h"

SG_BEGIN_KERNEL

/// Finds those of the `size` bytes at `from` that aren't 0. It appends them to `bytes`, and their places from
/// `base` on to `places`. Both had `found` items, and their new size is returned.
SG_INLINE size_t list_bytes(const uint8_t* from, size_t size, uint32_t base, uint32_t* places, uint8_t* bytes,
                            size_t found) {
  for (size_t i = 0; i < size; i += 64) {
    uint64_t any = ~match_bytes(from + i, 0) & first_bits(size - i);
    const size_t end = found + std::popcount(any);
    do {
#pragma GCC unroll 4
      for (int k = 0; k < 4; k++, found++, any &= any - 1) {
        places[found] = base + i + lowest(any);
        bytes[found] = from[i + lowest(any)];
      }
    } while (any != 0);
    found = end;
  }
  return found;
}

/// Stores the edges of eight bytes of a plane, given their `RoundTables::numbers`. Sixteen more words may
/// change.
SG_INLINE void number_edges(uint64_t bits, const uint32_t* numbers, uint32_t* to) {
  const auto take_one = [&]() SG_INLINE_LAMBDA {
    const uint32_t number = numbers[lowest(bits) / 8];
    *to++ = (number >> 8) + std::popcount(number & ((1U << lowest(bits) % 8) - 1));
    bits &= bits - 1;
  };
#pragma GCC unroll 10
  for (int i = 0; i < 10; i++) take_one();
  while (bits != 0) take_one();
}

SG_END_KERNEL
