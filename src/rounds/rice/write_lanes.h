#pragma once

// `write_rice` for x86. AVX-512 runs the same 256-bit packing: a 512-bit one saves under 0.1 ns an item.

#include <bit>

#include "base/lanes/lanes.h"
#include "rounds/rice/rice.h"

SG_BEGIN_LANES

/// Gaps are packed this many at a time, so 0s follow the last.
constexpr size_t kGapsAtOnce = 32;
/// Two low parts are joined by a signed 16-bit product.
constexpr uint32_t kMostPackedLowBits = 14;

SG_INLINE __m256i load_eight(const uint32_t* from) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
}

inline void find_gaps(RoundsView lists, uint32_t* gaps) {
  const uint32_t* const items = lists.all_items().data();
  const size_t size = lists.all_items().size();
  size_t i = 1;
  for (; i + kLanes <= size; i += kLanes) store(gaps + i, load(items + i) - load(items + i - 1) - 1);
  const Mask rest = first_lanes(size - i);
  store(gaps + i, load(items + i, rest) - load(items + i - 1, rest) - 1);
  for (const uint32_t start : lists.starts) {
    const size_t first = start - lists.starts.front();
    if (first < size) gaps[first] = items[first];
  }
  for (size_t zeros = 0; zeros < kGapsAtOnce; zeros += kLanes) store(gaps + size + zeros, 0);
}

/// Joins neighbours three times over, which turns 8 gaps into `low_bits` whole bytes.
inline void write_lows(const uint32_t* gaps, size_t size, uint32_t low_bits, uint8_t* to) {
  const __m256i mask = _mm256_set1_epi32((1 << low_bits) - 1);
  const __m256i join_pair = _mm256_set1_epi32(1 | 1 << (16 + low_bits));
  const __m256i pair_bits = _mm256_set1_epi64x(2 * low_bits);
  // A shift by 64 gives 0.
  const __m256i left = _mm256_setr_epi64x(4 * low_bits, 64, 4 * low_bits, 64);
  const __m256i right = _mm256_setr_epi64x(0, 64 - 4 * low_bits, 0, 64 - 4 * low_bits);
  for (size_t i = 0; i < size; i += 16, to += 2 * low_bits) {
    const __m256i shuffled =
        _mm256_packus_epi32(load_eight(gaps + i) & mask, load_eight(gaps + i + 8) & mask);
    const __m256i twos = _mm256_madd_epi16(_mm256_permute4x64_epi64(shuffled, 0xD8), join_pair);
    const __m256i fours = _mm256_blend_epi32(twos, _mm256_setzero_si256(), 0xAA) |
                          _mm256_sllv_epi64(_mm256_srli_epi64(twos, 32), pair_bits);
    const __m256i eights =
        _mm256_srlv_epi64(fours, right) | _mm256_sllv_epi64(_mm256_shuffle_epi32(fours, 0x4E), left);
    _mm_storeu_si128(reinterpret_cast<__m128i*>(to), _mm256_castsi256_si128(eights));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(to + low_bits), _mm256_extracti128_si256(eights, 1));
  }
}

/// The unary parts of 8 gaps for each of four words. A word is 0 if they don't fit a `BitWriter`'s step.
SG_INLINE __m256i unary_words(const uint32_t* gaps, __m256i low_bits) {
  const __m256i most = _mm256_set1_epi32(BitWriter::kMostAtOnce);
  __m256i highs[4];
#pragma GCC unroll 4
  for (int i = 0; i < 4; i++)
    highs[i] = _mm256_min_epu32(_mm256_srlv_epi32(load_eight(gaps + 8 * i), low_bits), most);
  const __m256i shuffled =
      _mm256_packus_epi16(_mm256_packus_epi32(highs[0], highs[1]), _mm256_packus_epi32(highs[2], highs[3]));
  const __m256i zeros = _mm256_permutevar8x32_epi32(shuffled, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
  const __m256i too_long = _mm256_cmpgt_epi64(_mm256_sad_epu8(zeros, _mm256_setzero_si256()),
                                              _mm256_set1_epi64x(BitWriter::kMostAtOnce - 8));
  // Each byte becomes the place of its gap's 1.
  __m256i places = _mm256_add_epi8(zeros, _mm256_set1_epi64x(0x0101010101010100));
#pragma GCC unroll 3
  for (int shift = 8; shift < 64; shift *= 2)
    places = _mm256_add_epi8(places, _mm256_slli_epi64(places, shift));
  __m256i words = _mm256_setzero_si256();
#pragma GCC unroll 8
  for (int64_t byte = 0; byte < 8; byte++) {
    const int64_t pick = ~int64_t{0xFF} | byte;
    const __m256i place = _mm256_shuffle_epi8(places, _mm256_setr_epi64x(pick, pick + 8, pick, pick + 8));
    words |= _mm256_sllv_epi64(_mm256_set1_epi64x(1), place);
  }
  return _mm256_andnot_si256(too_long, words);
}

inline uint8_t* write_highs(const uint32_t* gaps, size_t size, uint32_t low_bits, uint8_t* to) {
  thread_local std::vector<uint64_t> scratch;
  uint64_t* const words = room_in(scratch, (size + kGapsAtOnce) / 8);
  for (size_t i = 0; i < size; i += kGapsAtOnce)
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(words + i / 8),
                        unary_words(gaps + i, _mm256_set1_epi32(low_bits)));
  BitWriter unary(to);
  for (size_t i = 0; i < size / 8; i++) {
    if (words[i] != 0) [[likely]] {
      unary.append(words[i], std::bit_width(words[i]));
    } else {
      for (const uint32_t gap : std::span(gaps + 8 * i, 8)) unary.append_unary(gap >> low_bits);
    }
  }
  for (size_t i = size / 8 * 8; i < size; i++) unary.append_unary(gaps[i] >> low_bits);
  return unary.end();
}

uint8_t* write_rice(RoundsView lists, uint32_t low_bits, uint8_t* to) {
  const size_t size = lists.all_items().size();
  if (size == 0 || low_bits > kMostPackedLowBits) return portable::write_rice(lists, low_bits, to);
  thread_local std::vector<uint32_t> scratch;
  uint32_t* const gaps = room_in(scratch, size + kGapsAtOnce);
  find_gaps(lists, gaps);
  write_lows(gaps, size, low_bits, to);
  return write_highs(gaps, size, low_bits, to + (size * low_bits + 7) / 8);
}

SG_END_LANES
