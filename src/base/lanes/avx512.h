#pragma once

// The lanes of lanes.h for AVX-512. portable.h says what each operation does.

// GCC 12 warns about the undefined vectors in its own intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop

#include "base/lanes/divisor.h"
#include "base/lanes/target.h"

SG_BEGIN_LANES

struct Mask {
  __mmask16 bits;
};

struct Vec {
  __m512i raw;

  SG_INLINE Vec(__m512i lanes) : raw(lanes) {}
  SG_INLINE Vec(uint32_t value) : raw(_mm512_set1_epi32(value)) {}
};

SG_INLINE Mask operator&(Mask a, Mask b) { return {static_cast<__mmask16>(a.bits & b.bits)}; }
SG_INLINE Mask operator|(Mask a, Mask b) { return {static_cast<__mmask16>(a.bits | b.bits)}; }
SG_INLINE Mask operator~(Mask a) { return {static_cast<__mmask16>(~a.bits)}; }
SG_INLINE Mask first_lanes(uint32_t count) {
  return {static_cast<__mmask16>(_bzhi_u32(0xFFFF, count < kLanes ? count : kLanes))};
}
SG_INLINE uint32_t count(Mask mask) { return _mm_popcnt_u32(_cvtmask16_u32(mask.bits)); }

SG_INLINE Vec iota() { return _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15); }
SG_INLINE Vec load(const uint32_t* from) { return _mm512_loadu_si512(from); }
SG_INLINE Vec load(const uint32_t* from, Mask mask) { return _mm512_maskz_loadu_epi32(mask.bits, from); }
SG_INLINE Vec load(const uint8_t* from) { return _mm512_cvtepu8_epi32(_mm_loadu_epi8(from)); }
SG_INLINE void store(uint32_t* to, Vec values) { _mm512_storeu_si512(to, values.raw); }
SG_INLINE void store(uint8_t* to, Vec values) { _mm_storeu_epi8(to, _mm512_cvtepi32_epi8(values.raw)); }

SG_INLINE Vec operator+(Vec a, Vec b) { return _mm512_add_epi32(a.raw, b.raw); }
SG_INLINE Vec operator-(Vec a, Vec b) { return _mm512_sub_epi32(a.raw, b.raw); }
SG_INLINE Vec operator*(Vec a, Vec b) { return _mm512_mullo_epi32(a.raw, b.raw); }
SG_INLINE Vec operator/(Vec a, Divisor by) {
  const __m512i multiplier = _mm512_set1_epi32(by.multiplier);
  const __m512i shift = _mm512_set1_epi64(by.shift);
  const __m512i even = _mm512_srlv_epi64(_mm512_mul_epu32(a.raw, multiplier), shift);
  const __m512i odd = _mm512_srlv_epi64(_mm512_mul_epu32(_mm512_srli_epi64(a.raw, 32), multiplier), shift);
  return _mm512_or_si512(even, _mm512_slli_epi64(odd, 32));
}
SG_INLINE Vec operator&(Vec a, Vec b) { return _mm512_and_epi32(a.raw, b.raw); }
SG_INLINE Vec operator|(Vec a, Vec b) { return _mm512_or_epi32(a.raw, b.raw); }
SG_INLINE Vec operator^(Vec a, Vec b) { return _mm512_xor_epi32(a.raw, b.raw); }
SG_INLINE Vec operator<<(Vec a, uint32_t by) { return _mm512_slli_epi32(a.raw, by); }
SG_INLINE Vec operator>>(Vec a, uint32_t by) { return _mm512_srli_epi32(a.raw, by); }
SG_INLINE Vec min(Vec a, Vec b) { return _mm512_min_epu32(a.raw, b.raw); }
SG_INLINE Vec shift_right(Vec a, Vec by) { return _mm512_srlv_epi32(a.raw, by.raw); }
SG_INLINE Vec count_bits(Vec a) { return _mm512_popcnt_epi32(a.raw); }
SG_INLINE Vec running_sum(Vec a) {
  const __m512i zero = _mm512_setzero_si512();
  a = a + _mm512_alignr_epi32(a.raw, zero, 15);
  a = a + _mm512_alignr_epi32(a.raw, zero, 14);
  a = a + _mm512_alignr_epi32(a.raw, zero, 12);
  return a + _mm512_alignr_epi32(a.raw, zero, 8);
}
SG_INLINE Vec last_lane(Vec a) { return _mm512_permutexvar_epi32(_mm512_set1_epi32(kLanes - 1), a.raw); }

SG_INLINE Mask operator==(Vec a, Vec b) { return {_mm512_cmpeq_epi32_mask(a.raw, b.raw)}; }
SG_INLINE Mask operator<(Vec a, Vec b) { return {_mm512_cmplt_epi32_mask(a.raw, b.raw)}; }
SG_INLINE Mask overlap(Vec a, Vec b) { return {_mm512_test_epi32_mask(a.raw, b.raw)}; }
SG_INLINE Mask has_bit(Vec a, Vec bit) { return overlap(a, _mm512_rolv_epi32(Vec(1).raw, bit.raw)); }
SG_INLINE Vec select(Mask mask, Vec yes, Vec no) {
  return _mm512_mask_blend_epi32(mask.bits, no.raw, yes.raw);
}

SG_INLINE Vec gather(const uint32_t* from, Vec index, Mask mask) {
  return _mm512_mask_i32gather_epi32(_mm512_setzero_si512(), mask.bits, index.raw, from, 4);
}
SG_INLINE Vec gather_words(const uint8_t* from, Vec offset, Mask mask) {
  return _mm512_mask_i32gather_epi32(_mm512_setzero_si512(), mask.bits, offset.raw, from, 1);
}
SG_INLINE Vec gather(const uint8_t* from, Vec index, Mask mask) {
  return gather_words(from, index, mask) & 0xFF;
}

SG_INLINE void pack(uint32_t* to, Mask mask, Vec values) {
  // Merging into the source avoids a false dependency on the target register.
  store(to, _mm512_mask_compress_epi32(values.raw, mask.bits, values.raw));
}

SG_INLINE uint64_t match_bytes(const uint8_t* from, uint8_t value) {
  return _mm512_cmpeq_epi8_mask(_mm512_loadu_si512(from), _mm512_set1_epi8(value));
}

SG_INLINE uint32_t* list_bits(uint32_t* to, uint64_t bits, uint32_t base) {
  const __m512i all =
      _mm512_set_epi64(0x3F3E3D3C3B3A3938, 0x3736353433323130, 0x2F2E2D2C2B2A2928, 0x2726252423222120,
                       0x1F1E1D1C1B1A1918, 0x1716151413121110, 0x0F0E0D0C0B0A0908, 0x0706050403020100);
  __m512i places = _mm512_mask_compress_epi8(all, bits, all);
  uint32_t* const end = to + _mm_popcnt_u64(bits);
  while (true) {
    store(to, Vec(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(places))) + base);
    to += kLanes;
    if (to >= end) return end;
    places = _mm512_alignr_epi32(places, places, 4);
  }
}

SG_END_LANES
