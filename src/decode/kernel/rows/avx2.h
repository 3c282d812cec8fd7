#pragma once

// The operations of rows.h for AVX2. portable.h says what each does.

#include "decode/kernel/rows/narrow.h"

SG_BEGIN_KERNEL

constexpr uint32_t kRows = 2;
using Rows = uint8_t __attribute__((vector_size(32)));

constexpr bool kReadsBoundaryAsZero = true;

SG_INLINE Rows each_row(const auto& row) { return Rows(_mm256_set_m128i(__m128i(row(1)), __m128i(row(0)))); }

SG_INLINE __m128i load_narrow(const uint8_t* from, const auto* offsets) {
  static_assert(kTwoByteLoads == 7 && kNarrowLoads == 9);
  const auto two = [&](size_t load) SG_INLINE_LAMBDA { return load_as<int16_t>(from + offsets[load]); };
  __m128i bytes = _mm_loadu_si32(from + offsets[0]);
  bytes = _mm_insert_epi16(bytes, two(1), 1);
  bytes = _mm_insert_epi16(bytes, two(2), 2);
  bytes = _mm_insert_epi16(bytes, two(3), 3);
  bytes = _mm_insert_epi16(bytes, two(4), 4);
  bytes = _mm_insert_epi16(bytes, two(5), 5);
  bytes = _mm_insert_epi16(bytes, two(6), 6);
  bytes = _mm_insert_epi8(bytes, from[offsets[7]], 14);
  return _mm_insert_epi8(bytes, from[offsets[8]], 15);
}

template <uint32_t kLoads, uint32_t kLoadBytes>
SG_INLINE Rows read_rows(const auto& cell_of, const auto& shape_of) {
  if constexpr (kLoadBytes == kNarrowLoadBytes) {
    const Rows bytes = each_row(
        [&](uint32_t j) SG_INLINE_LAMBDA { return Row(load_narrow(cell_of(j), shape_of(j).offsets)); });
    return Rows(_mm256_shuffle_epi8(__m256i(bytes), load_half(&shape_of(0).shuffles[0])));
  }
  // A shuffle stays within its half, so each cell ends up in one half or the other.
  const auto halves = [&](const uint8_t* cell, const auto& shape) SG_INLINE_LAMBDA {
    __m256i cells{};
    const auto add = [&](uint32_t i) SG_INLINE_LAMBDA {
      cells |= _mm256_shuffle_epi8(load_half(cell + shape.offsets[i]), load_half(&shape.shuffles[i]));
    };
#pragma GCC unroll 16
    for (uint32_t i = 0; i < kLoads; i++) add(i);
    for (uint32_t i = kLoads; __builtin_expect(i < shape.loads, 0); i++) add(i);
    return cells;
  };
  const __m256i a = halves(cell_of(0), shape_of(0));
  const __m256i b = halves(cell_of(1), shape_of(1));
  return Rows(_mm256_blend_epi32(a, b, 0xF0) | _mm256_permute2x128_si256(a, b, 0x21));
}

SG_INLINE Rows spread_own(Rows rows) {
  return Rows(_mm256_shuffle_epi8(__m256i(rows), _mm256_set1_epi8(kOwnLane)));
}
SG_INLINE uint64_t top_bits(Rows rows) { return static_cast<uint32_t>(_mm256_movemask_epi8(__m256i(rows))); }
SG_INLINE uint64_t at_most(Rows a, Rows b) { return top_bits(Rows(a <= b)); }

SG_INLINE __m256i in_row_order(__m256i words) {
  return _mm256_permutevar8x32_epi32(words, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
}

SG_INLINE Vec least_lanes(const Rows (&rows)[8]) {
  const __m256i lanes = _mm256_broadcastsi128_si256(_mm_set_epi64x(0x0F0E0D0C0B0A0908, 0x0706050403020100));
  const auto eight = [&](uint32_t i) SG_INLINE_LAMBDA {
    return _mm256_min_epu16(_mm256_unpacklo_epi8(lanes, __m256i(rows[i])),
                            _mm256_unpackhi_epi8(lanes, __m256i(rows[i])));
  };
  const auto four = [&](uint32_t i) SG_INLINE_LAMBDA {
    const __m256i a = eight(i);
    const __m256i b = eight(i + 1);
    return __m256(_mm256_min_epu16(_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b)));
  };
  const auto one = [&](uint32_t i) SG_INLINE_LAMBDA {
    const __m256 a = four(i);
    const __m256 b = four(i + 2);
    const __m256i two =
        _mm256_min_epu16(__m256i(_mm256_shuffle_ps(a, b, 0x88)), __m256i(_mm256_shuffle_ps(a, b, 0xDD)));
    return in_row_order(_mm256_min_epu16(two, _mm256_srli_epi32(two, 16)));
  };
  return {one(0), one(4)};
}

SG_INLINE Vec own_lanes(const Rows (&rows)[8]) {
  const auto two = [&](uint32_t i) SG_INLINE_LAMBDA {
    return _mm256_unpacklo_epi32(__m256i(rows[i]), __m256i(rows[i + 1]));
  };
  const auto half = [&](uint32_t i)
                        SG_INLINE_LAMBDA { return in_row_order(_mm256_unpacklo_epi64(two(i), two(i + 2))); };
  return Vec(half(0), half(4)) >> 8 * kOwnLane & 255;
}

SG_INLINE __m256i shuffle_sixteen(const uint8_t* from, const void* shuffle) {
  return _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(load_as<__m128i>(from)), load_half(shuffle));
}

SG_INLINE uint64_t test_slots(__m256i low, __m256i high, const Backers& backers) {
  return ~(top_bits(Rows(Rows(low & load_half(&backers.bits[0])) == 0)) |
           top_bits(Rows(Rows(high & load_half(&backers.bits[32])) == 0)) << 32);
}

SG_INLINE uint64_t read_backers(const uint8_t* own, const Backers& backers, uint32_t least_loads) {
  const auto one = [&](size_t i) SG_INLINE_LAMBDA {
    return shuffle_sixteen(own + backers.offsets[i], &backers.shuffles[i]);
  };
  static_assert(kLeastBackerLoads == 4);
  __m256i low = one(0) | one(2);
  __m256i high = one(1) | one(3);
  for (size_t i = 4; i < std::max<size_t>(least_loads, backers.loads); i += 2) {
    low |= one(i);
    high |= one(i + 1);
  }
  return test_slots(low, high, backers);
}

template <uint32_t kLoads>
struct HeldBackers {
  ptrdiff_t offsets[kLoads];
  const Backers& backers;

  SG_INLINE explicit HeldBackers(const Backers& all) : backers(all) {
    std::copy_n(all.offsets.data(), kLoads, offsets);
  }
  SG_INLINE uint64_t operator()(const uint8_t* own) const {
    __m256i halves[2] = {};
#pragma GCC unroll 14
    for (uint32_t i = 0; i < kLoads; i++)
      halves[i % 2] |= shuffle_sixteen(own + offsets[i], &backers.shuffles[i]);
    return test_slots(halves[0], halves[1], backers);
  }
};

struct NarrowBackers {
  ptrdiff_t offsets[kNarrowLoads];
  __m256i shuffles[2];
  __m256i bits[2];

  SG_INLINE explicit NarrowBackers(const Backers& all)
      : shuffles{load_half(&all.shuffles[0]), load_half(&all.shuffles[1])},
        bits{load_half(&all.bits[0]), load_half(&all.bits[32])} {
    std::copy_n(all.offsets.data(), kNarrowLoads, offsets);
  }
  SG_INLINE uint64_t operator()(const uint8_t* own) const {
    const __m256i bytes = _mm256_broadcastsi128_si256(load_narrow(own, offsets));
    const auto absent = [&](size_t half) SG_INLINE_LAMBDA {
      return top_bits(Rows(Rows(_mm256_shuffle_epi8(bytes, shuffles[half]) & bits[half]) == 0));
    };
    return ~(absent(0) | absent(1) << 32);
  }
};

SG_INLINE void with_held_backers(const Backers& backers, const auto& use) {
  if (backers.is_narrow) return use(NarrowBackers(backers));
  if (backers.loads <= 5) return use(HeldBackers<5>(backers));
  if (backers.loads <= 7) return use(HeldBackers<7>(backers));
  if (backers.loads <= 9) return use(HeldBackers<9>(backers));
  use(HeldBackers<kMaxLoads - 1>(backers));
}

SG_INLINE Vec pick(Vec table, Vec index) {
  const auto half = [&](__m256i i) SG_INLINE_LAMBDA {
    return __m256i(_mm256_blendv_ps(__m256(_mm256_permutevar8x32_epi32(table.low, i)),
                                    __m256(_mm256_permutevar8x32_epi32(table.high, i)),
                                    __m256(_mm256_slli_epi32(i, 28))));
  };
  return {half(index.low), half(index.high)};
}
constexpr uint32_t kNearWords = 16;
SG_INLINE Vec pick_near(const uint32_t* table, Vec index) { return pick(load(table), index); }
SG_INLINE Mask test_bits(const uint32_t* bits, uint32_t size, Vec index, Mask live) {
  if (size > 1024) return live & has_bit(gather(bits, index >> 5, live), index);
  Vec words = pick_near(bits, index >> 5);
  if (size > 512) words = select(index < 512, words, pick_near(bits + 16, index >> 5));
  return live & has_bit(words, index);
}

using SG_LANES_NAMESPACE::load;
SG_INLINE Vec load(const uint16_t* from) {
  return {_mm256_cvtepu16_epi32(load_as<__m128i>(from)), _mm256_cvtepu16_epi32(load_as<__m128i>(from + 8))};
}
SG_INLINE Vec shift_left(Vec a, Vec by) {
  return {_mm256_sllv_epi32(a.low, by.low), _mm256_sllv_epi32(a.high, by.high)};
}
SG_INLINE Vec place_of_bit(Vec bit) {
  return (Vec(__m256i(_mm256_cvtepi32_ps(bit.low)), __m256i(_mm256_cvtepi32_ps(bit.high))) >> 23) - 127;
}

SG_INLINE uint32_t signs(Vec words) { return half_bits(words.low) | half_bits(words.high) << 8; }

SG_INLINE void store_signs(uint8_t* to, Vec words) {
  volatile uint8_t* const bytes = to;  // Joining them takes longer than a second store.
  bytes[0] = half_bits(words.low);
  bytes[1] = half_bits(words.high);
}

SG_INLINE uint64_t nonzero_words(const uint64_t* words) {
  uint64_t zeros = 0;
#pragma GCC unroll 4
  for (uint32_t i = 0; i < 16; i += 4)
    zeros |= _mm256_movemask_pd(__m256d(_mm256_cmpeq_epi64(load_half(words + i), __m256i{}))) << i;
  return zeros ^ 0xFFFF;
}

SG_INLINE uint32_t* list_many_bits(uint32_t* to, uint64_t bits, uint32_t base) {
#pragma GCC unroll 8
  for (uint32_t i = 0; i < 64; i += 8) {
    const __m256i places = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kLaneMembers[bits >> i & 255]));
    store_as(to, _mm256_add_epi32(places, (Vec(base) + i).low));
    to += std::popcount(bits >> i & 255);
  }
  return to;
}

SG_END_KERNEL
