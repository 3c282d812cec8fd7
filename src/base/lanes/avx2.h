#pragma once

// The lanes of lanes.h for AVX2, as two registers. portable.h says what each operation does.

#include <immintrin.h>

#include <array>

#include "base/lanes/divisor.h"
#include "base/lanes/list_bits.h"
#include "base/lanes/target.h"

namespace seamgrid {

/// For each set of eight lanes: its members, a byte each.
inline constexpr std::array<uint64_t, 256> kLaneMembers = [] {
  std::array<uint64_t, 256> members{};
  for (uint32_t set = 0; set < 256; set++) {
    for (int lane = 7; lane >= 0; lane--) {
      if ((set >> lane & 1) != 0) members[set] = members[set] << 8 | lane;
    }
  }
  return members;
}();

}  // namespace seamgrid

SG_BEGIN_LANES

struct Mask {
  __m256i low, high;
};

struct Vec {
  __m256i low, high;

  SG_INLINE Vec(__m256i low_lanes, __m256i high_lanes) : low(low_lanes), high(high_lanes) {}
  SG_INLINE Vec(uint32_t value) : low(_mm256_set1_epi32(value)), high(low) {}
};

#define SG_LANEWISE(Result, name, Operand, intrinsic) \
  SG_INLINE Result name(Operand a, Operand b) { return {intrinsic(a.low, b.low), intrinsic(a.high, b.high)}; }
SG_LANEWISE(Mask, operator&, Mask, _mm256_and_si256)
SG_LANEWISE(Mask, operator|, Mask, _mm256_or_si256)
SG_LANEWISE(Vec, operator+, Vec, _mm256_add_epi32)
SG_LANEWISE(Vec, operator-, Vec, _mm256_sub_epi32)
SG_LANEWISE(Vec, operator*, Vec, _mm256_mullo_epi32)
SG_LANEWISE(Vec, operator&, Vec, _mm256_and_si256)
SG_LANEWISE(Vec, operator|, Vec, _mm256_or_si256)
SG_LANEWISE(Vec, operator^, Vec, _mm256_xor_si256)
SG_LANEWISE(Vec, shift_right, Vec, _mm256_srlv_epi32)
SG_LANEWISE(Vec, min, Vec, _mm256_min_epu32)
SG_LANEWISE(Mask, operator==, Vec, _mm256_cmpeq_epi32)
#undef SG_LANEWISE

SG_INLINE Mask operator~(Mask a) { return {~a.low, ~a.high}; }
SG_INLINE Mask operator<(Vec a, Vec b) {
  return {_mm256_cmpgt_epi32(b.low, a.low), _mm256_cmpgt_epi32(b.high, a.high)};
}
SG_INLINE Mask overlap(Vec a, Vec b) { return ~((a & b) == 0); }
SG_INLINE Vec iota() {
  return {_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), _mm256_setr_epi32(8, 9, 10, 11, 12, 13, 14, 15)};
}
SG_INLINE Mask first_lanes(uint32_t count) { return iota() < count; }
SG_INLINE uint32_t half_bits(__m256i half) { return _mm256_movemask_ps(_mm256_castsi256_ps(half)); }
SG_INLINE uint32_t count(Mask mask) {
  return _mm_popcnt_u32(half_bits(mask.low)) + _mm_popcnt_u32(half_bits(mask.high));
}

SG_INLINE __m256i load_half(const void* from) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(from));
}
SG_INLINE Vec load(const uint32_t* from) { return {load_half(from), load_half(from + 8)}; }
SG_INLINE Vec load(const uint32_t* from, Mask mask) {
  const int* const words = reinterpret_cast<const int*>(from);
  return {_mm256_maskload_epi32(words, mask.low), _mm256_maskload_epi32(words + 8, mask.high)};
}
SG_INLINE Vec load(const uint8_t* from) {
  return {_mm256_cvtepu8_epi32(_mm_loadu_si64(from)), _mm256_cvtepu8_epi32(_mm_loadu_si64(from + 8))};
}
SG_INLINE void store(uint32_t* to, Vec values) {
  _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(to), values.low);
  _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(to + 8), values.high);
}
SG_INLINE void store(uint8_t* to, Vec values) {
  values = values & 0xFF;
  const __m256i words = _mm256_permute4x64_epi64(_mm256_packus_epi32(values.low, values.high), 0xD8);
  _mm_storeu_si128(reinterpret_cast<__m128i_u*>(to),
                   _mm_packus_epi16(_mm256_castsi256_si128(words), _mm256_extracti128_si256(words, 1)));
}

SG_INLINE Vec operator<<(Vec a, uint32_t by) {
  return {_mm256_slli_epi32(a.low, by), _mm256_slli_epi32(a.high, by)};
}
SG_INLINE Vec operator>>(Vec a, uint32_t by) {
  return {_mm256_srli_epi32(a.low, by), _mm256_srli_epi32(a.high, by)};
}
SG_INLINE __m256i divide_half(__m256i a, Divisor by) {
  const __m256i multiplier = _mm256_set1_epi32(by.multiplier);
  const __m256i shift = _mm256_set1_epi64x(by.shift);
  const __m256i even = _mm256_srlv_epi64(_mm256_mul_epu32(a, multiplier), shift);
  const __m256i odd = _mm256_srlv_epi64(_mm256_mul_epu32(_mm256_srli_epi64(a, 32), multiplier), shift);
  return _mm256_or_si256(even, _mm256_slli_epi64(odd, 32));
}
SG_INLINE Vec operator/(Vec a, Divisor by) { return {divide_half(a.low, by), divide_half(a.high, by)}; }
SG_INLINE Vec count_bits(Vec a) {
  const __m256i by_nibble =
      _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4));
  const Vec low = a & 0xF;
  const Vec high = a >> 4;
  return Vec(_mm256_shuffle_epi8(by_nibble, low.low), _mm256_shuffle_epi8(by_nibble, low.high)) +
         Vec(_mm256_shuffle_epi8(by_nibble, high.low), _mm256_shuffle_epi8(by_nibble, high.high));
}
SG_INLINE __m256i has_bit_in_half(__m256i a, __m256i bit) {
  return _mm256_srai_epi32(_mm256_sllv_epi32(a, _mm256_andnot_si256(bit, _mm256_set1_epi32(31))), 31);
}
SG_INLINE Mask has_bit(Vec a, Vec bit) {
  return {has_bit_in_half(a.low, bit.low), has_bit_in_half(a.high, bit.high)};
}
SG_INLINE __m256i last_of_half(__m256i a) { return _mm256_permutevar8x32_epi32(a, _mm256_set1_epi32(7)); }
SG_INLINE __m256i sum_half(__m256i a) {
  a = _mm256_add_epi32(a, _mm256_slli_si256(a, 4));
  a = _mm256_add_epi32(a, _mm256_slli_si256(a, 8));
  return _mm256_add_epi32(a, _mm256_shuffle_epi32(_mm256_permute2x128_si256(a, a, 0x08), 0xFF));
}
SG_INLINE Vec running_sum(Vec a) {
  const __m256i low = sum_half(a.low);
  return {low, _mm256_add_epi32(sum_half(a.high), last_of_half(low))};
}
SG_INLINE Vec last_lane(Vec a) { return {last_of_half(a.high), last_of_half(a.high)}; }
SG_INLINE Vec select(Mask mask, Vec yes, Vec no) {
  return {_mm256_blendv_epi8(no.low, yes.low, mask.low), _mm256_blendv_epi8(no.high, yes.high, mask.high)};
}

template <class T>
SG_INLINE Vec gather_words(const T* from, Vec index, Mask mask) {
  const int* const words = reinterpret_cast<const int*>(from);
  const __m256i zero = _mm256_setzero_si256();
  return {_mm256_mask_i32gather_epi32(zero, words, index.low, mask.low, sizeof(T)),
          _mm256_mask_i32gather_epi32(zero, words, index.high, mask.high, sizeof(T))};
}
SG_INLINE Vec gather(const uint32_t* from, Vec index, Mask mask) { return gather_words(from, index, mask); }
SG_INLINE Vec gather(const uint8_t* from, Vec index, Mask mask) {
  return gather_words(from, index, mask) & 0xFF;
}

SG_INLINE void pack_half(uint32_t* to, uint32_t bits, __m256i values) {
  const __m256i members = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kLaneMembers[bits]));
  _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(to), _mm256_permutevar8x32_epi32(values, members));
}
SG_INLINE void pack(uint32_t* to, Mask mask, Vec values) {
  pack_half(to, half_bits(mask.low), values.low);
  pack_half(to + _mm_popcnt_u32(half_bits(mask.low)), half_bits(mask.high), values.high);
}

SG_INLINE uint64_t match_bytes(const uint8_t* from, uint8_t value) {
  const __m256i wanted = _mm256_set1_epi8(value);
  const uint32_t low = _mm256_movemask_epi8(_mm256_cmpeq_epi8(load_half(from), wanted));
  const uint32_t high = _mm256_movemask_epi8(_mm256_cmpeq_epi8(load_half(from + 32), wanted));
  return uint64_t{high} << 32 | low;
}

SG_END_LANES
