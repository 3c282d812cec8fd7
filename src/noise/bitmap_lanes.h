#pragma once

// The functions of bitmap.h. Each draw_*.cc compiles them for an instruction set.

#include <bit>

#include "base/lanes/lanes.h"
#include "noise/bitmap.h"

SG_BEGIN_LANES

void flip_bits(std::span<const uint16_t> bits, uint64_t* bitmap) {
#pragma GCC unroll 8
  for (const uint32_t bit : bits) bitmap[bit / 64] ^= uint64_t{1} << bit % 64;
}

/// Anything if there is none.
SG_INLINE uint32_t lowest_bit(uint64_t bits) {
#if defined(SG_LANES_TARGET) && defined(__x86_64__)
  return _tzcnt_u64(bits);
#else
  return __builtin_ctzll(bits | uint64_t{1} << 63);
#endif
}

/// `list_bits`, for words that seldom have more than a few.
SG_INLINE uint32_t* list_sparse_bits(uint32_t* to, uint64_t bits, uint32_t base, [[maybe_unused]] Vec bases) {
#if defined(SG_LANES_AVX512) && defined(__x86_64__)
  if (std::popcount(bits) > int{kLanes}) [[unlikely]]
    return list_bits(to, bits, base);
  const __m512i all =
      _mm512_set_epi64(0x3F3E3D3C3B3A3938, 0x3736353433323130, 0x2F2E2D2C2B2A2928, 0x2726252423222120,
                       0x1F1E1D1C1B1A1918, 0x1716151413121110, 0x0F0E0D0C0B0A0908, 0x0706050403020100);
  store(to,
        Vec(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(_mm512_mask_compress_epi8(all, bits, all)))) + bases);
  return to + std::popcount(bits);
#else
  constexpr int kAlways =
      6;  // Stored whether or not they are set, since a branch would often be mispredicted.
  uint32_t* const end = to + std::popcount(bits);
  volatile uint32_t* const first = to;
#pragma GCC unroll 6
  for (int i = 0; i < kAlways; ++i, bits &= bits - 1) first[i] = base + lowest_bit(bits);
  return bits == 0 ? end : list_bits(to + kAlways, bits, base);
#endif
}

size_t list_rounds(std::span<const PlannedRound> rounds, const uint64_t* bitmap, uint32_t start,
                   uint32_t* defects, uint32_t* ends) {
  uint32_t* to = defects;
  for (const PlannedRound& round : rounds) {
    const uint32_t end = round.offset + round.table->detectors;
    const uint64_t* word = bitmap + round.offset / 64;
    uint64_t bits = *word & UINT64_MAX << round.offset % 64;
    uint32_t base = -(round.offset % 64);
    Vec bases = base;
#pragma GCC unroll 2
    for (; word != bitmap + end / 64; bits = *++word, base += 64, bases = bases + 64)
      to = list_sparse_bits(to, bits, base, bases);
    to = list_sparse_bits(to, bits & ~(UINT64_MAX << end % 64), base, bases);
    *ends++ = start + (to - defects);
  }
  return to - defects;
}

SG_END_LANES
