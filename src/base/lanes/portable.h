#pragma once

// The lanes of lanes.h for any processor, and what each operation means.

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/lanes/divisor.h"
#include "base/lanes/target.h"

SG_BEGIN_LANES

/// A set of lanes. Each is all ones or all zeros.
struct Mask {
  uint32_t lane[kLanes];
};

struct Vec {
  uint32_t lane[kLanes];

  Vec() = default;
  /// The same value in each lane.
  SG_INLINE Vec(uint32_t value) { std::fill_n(lane, kLanes, value); }
};

template <class Function>
SG_INLINE Vec make_lanes(Function function) {
  Vec result;
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; i++) result.lane[i] = function(i);
  return result;
}

template <class Function>
SG_INLINE Mask make_mask(Function function) {
  Mask result;
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; i++) result.lane[i] = function(i);
  return result;
}

constexpr uint32_t ones_if(bool condition) { return condition ? ~0U : 0; }

SG_INLINE Mask operator&(const Mask& a, const Mask& b) {
  return make_mask([&](uint32_t i) { return a.lane[i] & b.lane[i]; });
}
SG_INLINE Mask operator|(const Mask& a, const Mask& b) {
  return make_mask([&](uint32_t i) { return a.lane[i] | b.lane[i]; });
}
SG_INLINE Mask operator~(const Mask& a) {
  return make_mask([&](uint32_t i) { return ~a.lane[i]; });
}
/// The lowest `count` lanes, or all if there are fewer.
SG_INLINE Mask first_lanes(uint32_t count) {
  return make_mask([&](uint32_t i) { return ones_if(i < count); });
}
SG_INLINE uint32_t count(const Mask& mask) {
  uint32_t sum = 0;
#pragma GCC unroll 16
  for (const uint32_t lane : mask.lane) sum -= lane;
  return sum;
}

/// Each lane's number.
SG_INLINE Vec iota() {
  return make_lanes([](uint32_t i) { return i; });
}
SG_INLINE Vec load(const uint32_t* from) {
  return make_lanes([&](uint32_t i) { return from[i]; });
}
/// Reads only the masked lanes. The others are 0.
SG_INLINE Vec load(const uint32_t* from, const Mask& mask) {
  return make_lanes([&](uint32_t i) { return mask.lane[i] != 0 ? from[i] : 0; });
}
SG_INLINE Vec load(const uint8_t* from) {
  return make_lanes([&](uint32_t i) { return from[i]; });
}
SG_INLINE void store(uint32_t* to, const Vec& values) { std::memcpy(to, values.lane, sizeof values.lane); }
/// Keeps each lane's low byte.
SG_INLINE void store(uint8_t* to, const Vec& values) { std::copy_n(values.lane, kLanes, to); }

#define SG_LANEWISE(op)                                                    \
  SG_INLINE Vec operator op(const Vec& a, const Vec& b) {                  \
    return make_lanes([&](uint32_t i) { return a.lane[i] op b.lane[i]; }); \
  }
SG_LANEWISE(+)
SG_LANEWISE(-)
SG_LANEWISE(*)
SG_LANEWISE(&)
SG_LANEWISE(|)
SG_LANEWISE(^)
#undef SG_LANEWISE
SG_INLINE Vec operator<<(const Vec& a, uint32_t by) {
  return make_lanes([&](uint32_t i) { return a.lane[i] << by; });
}
SG_INLINE Vec operator>>(const Vec& a, uint32_t by) {
  return make_lanes([&](uint32_t i) { return a.lane[i] >> by; });
}
SG_INLINE Vec operator/(const Vec& a, Divisor by) {
  return make_lanes([&](uint32_t i) { return by.divide(a.lane[i]); });
}
SG_INLINE Vec min(const Vec& a, const Vec& b) {
  return make_lanes([&](uint32_t i) { return a.lane[i] < b.lane[i] ? a.lane[i] : b.lane[i]; });
}
/// Each lane by its own count, below 32.
SG_INLINE Vec shift_right(const Vec& a, const Vec& by) {
  return make_lanes([&](uint32_t i) { return a.lane[i] >> by.lane[i]; });
}
/// The set bits of each lane, which is below 256.
SG_INLINE Vec count_bits(const Vec& a) {
  const Vec twos = a - ((a >> 1) & 0x55);
  const Vec fours = (twos & 0x33) + ((twos >> 2) & 0x33);
  return (fours + (fours >> 4)) & 0xF;
}
/// Each lane plus all before it.
SG_INLINE Vec running_sum(const Vec& a) {
  uint32_t sum = 0;
  return make_lanes([&](uint32_t i) { return sum += a.lane[i]; });
}
/// The last lane, in each.
SG_INLINE Vec last_lane(const Vec& a) { return a.lane[kLanes - 1]; }

SG_INLINE Mask operator==(const Vec& a, const Vec& b) {
  return make_mask([&](uint32_t i) { return ones_if(a.lane[i] == b.lane[i]); });
}
/// Compares as signed numbers.
SG_INLINE Mask operator<(const Vec& a, const Vec& b) {
  return make_mask(
      [&](uint32_t i) { return ones_if(static_cast<int32_t>(a.lane[i]) < static_cast<int32_t>(b.lane[i])); });
}
/// The lanes in which `a` and `b` share a bit.
SG_INLINE Mask overlap(const Vec& a, const Vec& b) { return ~((a & b) == 0); }
/// The lanes of `a` that have that `bit`, modulo 32.
SG_INLINE Mask has_bit(const Vec& a, const Vec& bit) { return overlap(shift_right(a, bit & 31), 1); }
SG_INLINE Vec select(const Mask& mask, const Vec& yes, const Vec& no) {
  return make_lanes([&](uint32_t i) { return (yes.lane[i] & mask.lane[i]) | (no.lane[i] & ~mask.lane[i]); });
}

/// `from[index]` in the masked lanes, and 0 in the others. `from[0]` must be readable, and so must the three
/// bytes after a byte.
template <class T>
SG_INLINE Vec gather(const T* from, const Vec& index, const Mask& mask) {
  return make_lanes([&](uint32_t i) {
    const uint32_t keep = mask.lane[i];
    return from[index.lane[i] & keep] & keep;
  });
}

/// The same for the four bytes at each offset.
SG_INLINE Vec gather_words(const uint8_t* from, const Vec& offset, const Mask& mask) {
  return make_lanes([&](uint32_t i) {
    const uint32_t keep = mask.lane[i];
    uint32_t word = 0;
    std::memcpy(&word, from + (offset.lane[i] & keep), 4);
    return word & keep;
  });
}

/// Stores the masked lanes side by side. The rest of the sixteen words at `to` may change.
SG_INLINE void pack(uint32_t* to, const Mask& mask, const Vec& values) {
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; i++) {
    *to = values.lane[i];
    to += mask.lane[i] & 1;
  }
}

/// A bit for each of the 64 bytes at `from` that equals `value`.
SG_INLINE uint64_t match_bytes(const uint8_t* from, uint8_t value) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  uint64_t bits = 0;
  for (uint32_t i = 0; i < 64; i += 8) {
    uint64_t word;
    std::memcpy(&word, from + i, 8);
    word ^= kOnes * value;
    const uint64_t zeros = ~(((word & kOnes * 0x7F) + kOnes * 0x7F) | word) >> 7 & kOnes;
    bits |= zeros * 0x0102040810204080 >> 56 << i;
  }
  return bits;
}

SG_END_LANES

#include "base/lanes/list_bits.h"
