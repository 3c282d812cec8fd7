#pragma once

// The functions of bits.h, compiled once for each instruction set.

#include <algorithm>
#include <cstring>

#include "base/lanes/lanes.h"
#include "base/scratch.h"
#include "rounds/samples/bits.h"

SG_BEGIN_LANES

bool pack_bits(ByteView bytes, uint8_t zero, std::span<uint8_t> bits) {
  constexpr size_t kFetchAhead = 2048;
  uint64_t valid = ~uint64_t{0};
  size_t at = 0;
  for (; at + 64 <= bytes.size(); at += 64) {
    // Arrays of one bit a byte rarely fit in cache, and the hardware stops fetching ahead at each page.
    __builtin_prefetch(&bytes[std::min(at + kFetchAhead, bytes.size() - 1)]);
    const uint64_t ones = match_bytes(&bytes[at], zero + 1);
    valid &= ones | match_bytes(&bytes[at], zero);
    std::memcpy(&bits[at / 8], &ones, sizeof ones);
  }
  for (; at + 8 <= bytes.size(); at += 8) {
    constexpr uint64_t kEachByte = 0x0101010101010101;
    // A byte borrows only if it is invalid itself.
    const uint64_t values = load_unaligned<uint64_t>(&bytes[at]) - zero * kEachByte;
    valid &= ~values | kEachByte;
    bits[at / 8] = values * 0x0102040810204080 >> 56;
  }
  if (at < bytes.size()) bits[at / 8] = 0;
  uint8_t seen = 0;
  for (; at < bytes.size(); at++) {
    const uint8_t value = bytes[at] - zero;
    seen |= value;
    bits[at / 8] |= (value & 1) << at % 8;
  }
  return valid == ~uint64_t{0} && seen <= 1;
}

uint32_t* list_set_bits(ByteView bits, uint64_t first, uint32_t count, uint32_t* out) {
  // Words start at a whole byte, so the first may have bits to drop, and its base may wrap below 0.
  const uint8_t* at = bits.data() + first / 8;
  uint64_t wanted = ~uint64_t{0} << first % 8;
  uint32_t base = -static_cast<uint32_t>(first % 8);
  uint64_t left = first % 8 + count;
  uint64_t word = 0;
  for (; left >= 64; left -= 64, at += 8, base += 64, wanted = ~uint64_t{0}) {
    std::memcpy(&word, at, sizeof word);
    out = list_bits(out, word & wanted, base);
  }
  if (left == 0) return out;
  const size_t bytes_left = bits.data() + bits.size() - at;
  if (bytes_left >= sizeof word) {
    std::memcpy(&word, at, sizeof word);
  } else {
    std::memcpy(&word, at, bytes_left);
  }
  return list_bits(out, word & wanted & ((uint64_t{1} << left) - 1), base);
}

SG_END_LANES
