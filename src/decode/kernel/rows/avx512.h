#pragma once

// The operations of rows.h for AVX-512. portable.h and narrow.h say what each does.

#include "decode/kernel/rows/common.h"

SG_BEGIN_KERNEL

constexpr uint32_t kRows = 4;
using Rows = uint8_t __attribute__((vector_size(64)));

constexpr bool kReadsBoundaryAsZero = false;

SG_INLINE Rows each_row(const auto& row) {
  const __m256i low = _mm256_set_m128i(__m128i(row(1)), __m128i(row(0)));
  const __m256i high = _mm256_set_m128i(__m128i(row(3)), __m128i(row(2)));
  return Rows(_mm512_inserti64x4(_mm512_castsi256_si512(low), high, 1));
}

template <uint32_t kLoads, uint32_t kLoadBytes>
SG_INLINE Row read_row(const uint8_t* cell, const auto& shape) {
  const auto bytes = [&](uint32_t i) SG_INLINE_LAMBDA {
    if constexpr (kLoadBytes == 32) return _mm256_loadu_epi8(cell + shape.offsets[i]);
    if constexpr (kLoadBytes == 64) return _mm512_loadu_epi8(cell + shape.offsets[i]);
  };
  auto cells = bytes(0);
  const auto add = [&](uint32_t i) SG_INLINE_LAMBDA {
    const __m256i shuffle = _mm256_loadu_epi8(&shape.shuffles[i]);
    if constexpr (kLoadBytes == 32) cells = _mm256_permutex2var_epi8(cells, shuffle, bytes(i));
    if constexpr (kLoadBytes == 64)
      cells = _mm512_permutex2var_epi8(cells, _mm512_castsi256_si512(shuffle), bytes(i));
  };
#pragma GCC unroll 16
  for (uint32_t i = 1; i < kLoads; i++) add(i);
  for (uint32_t i = kLoads; __builtin_expect(i < shape.loads, 0); i++) add(i);
  if constexpr (kLoadBytes == 32) return Row(_mm256_castsi256_si128(cells));
  if constexpr (kLoadBytes == 64) return Row(_mm512_castsi512_si128(cells));
}

template <uint32_t kLoads, uint32_t kLoadBytes>
SG_INLINE Rows read_rows(const auto& cell_of, const auto& shape_of) {
  return each_row([&](uint32_t j)
                      SG_INLINE_LAMBDA { return read_row<kLoads, kLoadBytes>(cell_of(j), shape_of(j)); });
}

/// A `Blend` in registers.
template <Blend::Form kForm>
struct HeldBlend {
  const uint8_t* starts[kForm.loads];
  __m512i masks[kForm.loads];
  __m512i shuffle;

  SG_INLINE HeldBlend(const Blend& blend, const uint8_t* bytes) : shuffle(_mm512_load_si512(&blend.shuffle)) {
#pragma GCC unroll 4
    for (uint32_t i = 0; i < kForm.loads; i++) {
      starts[i] = bytes + blend.offsets[i];
      masks[i] = _mm512_load_si512(&blend.masks[i]);
      asm("" : "+r"(starts[i]));  // Or the compiler would add the offset again for each row.
    }
  }

  SG_INLINE __m512i blended(size_t position) const {
    constexpr int kWhereSecondTakeThird = 0xB8;
    __m256i half = _mm256_loadu_epi8(starts[0] + position);
#pragma GCC unroll 4
    for (uint32_t i = 1; i < kForm.short_loads; i++) {
      half = _mm256_ternarylogic_epi32(half, _mm512_castsi512_si256(masks[i]),
                                       _mm256_loadu_epi32(starts[i] + position), kWhereSecondTakeThird);
    }
    __m512i all = _mm512_castsi256_si512(half);
#pragma GCC unroll 4
    for (uint32_t i = kForm.short_loads; i < kForm.loads; i++)
      all = _mm512_ternarylogic_epi32(all, masks[i], _mm512_loadu_epi32(starts[i] + position),
                                      kWhereSecondTakeThird);
    return all;
  }

  SG_INLINE Rows rows(const uint32_t* positions) const {
    __m512i all = _mm512_permutexvar_epi8(shuffle, blended(positions[0]));
#pragma GCC unroll 4
    for (uint32_t j = 1; j < kRows; j++)
      all = _mm512_mask_permutexvar_epi8(all, uint64_t{0xFFFF} << 16 * j, shuffle, blended(positions[j]));
    return Rows(all);
  }
  SG_INLINE uint64_t backers(size_t position, Rows bits) const {
    return _mm512_test_epi8_mask(_mm512_permutexvar_epi8(shuffle, blended(position)), __m512i(bits));
  }
};

SG_INLINE bool with_blend(const Tables& tables, Offset offset, const uint8_t* bytes, const auto& use) {
  if (offset == 0) return false;
  const Blend& blend = *tables.at<Blend>(offset);
  const auto as = [&]<size_t... kIndex>(std::index_sequence<kIndex...>) SG_INLINE_LAMBDA {
    return ((blend.form == Blend::kForms[kIndex] &&
             (use(HeldBlend<Blend::kForms[kIndex]>(blend, bytes)), true)) ||
            ...);
  };
  return as(std::make_index_sequence<Blend::kForms.size()>());
}

SG_INLINE Rows spread_own(Rows rows) {
  return Rows(_mm512_shuffle_epi8(__m512i(rows), _mm512_set1_epi8(kOwnLane)));
}
SG_INLINE uint64_t top_bits(Rows rows) { return _mm512_movepi8_mask(__m512i(rows)); }
SG_INLINE uint64_t at_most(Rows a, Rows b) { return _mm512_cmple_epu8_mask(__m512i(a), __m512i(b)); }

SG_INLINE Vec least_lanes(const Rows (&rows)[4]) {
  const __m512i lanes = _mm512_set4_epi32(0x0F0E0D0C, 0x0B0A0908, 0x07060504, 0x03020100);
  const auto eight = [&](uint32_t i) SG_INLINE_LAMBDA {
    return _mm512_min_epu16(_mm512_unpacklo_epi8(lanes, __m512i(rows[i])),
                            _mm512_unpackhi_epi8(lanes, __m512i(rows[i])));
  };
  const auto four = [&](uint32_t i) SG_INLINE_LAMBDA {
    const __m512i a = eight(i);
    const __m512i b = eight(i + 1);
    return __m512(_mm512_min_epu16(_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b)));
  };
  const __m512 a = four(0);
  const __m512 b = four(2);
  const __m512i two =
      _mm512_min_epu16(__m512i(_mm512_shuffle_ps(a, b, 0x88)), __m512i(_mm512_shuffle_ps(a, b, 0xDD)));
  const __m512i order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
  return _mm512_permutexvar_epi32(order, _mm512_min_epu16(two, _mm512_srli_epi32(two, 16)));
}

SG_INLINE Vec own_lanes(const Rows (&rows)[4]) {
  const auto two = [&](uint32_t i) SG_INLINE_LAMBDA {
    return Vec(_mm512_permutex2var_epi32(__m512i(rows[i]), (iota() << 2).raw, __m512i(rows[i + 1])));
  };
  return select(first_lanes(8), two(0), two(2)) >> 8 * kOwnLane & 255;
}

SG_INLINE uint64_t read_backers(const uint8_t* own, const Backers& backers, uint32_t least_loads) {
  __m512i bytes = _mm512_loadu_epi8(own + backers.offsets[0]);
  const auto add = [&](size_t i) SG_INLINE_LAMBDA {
    bytes = _mm512_permutex2var_epi8(bytes, _mm512_load_si512(&backers.shuffles[i]),
                                     _mm512_loadu_epi8(own + backers.offsets[i]));
  };
  add(1);
  add(2);
  for (size_t i = 3; __builtin_expect(i < std::max<size_t>(least_loads, backers.loads), 0); i++) add(i);
  return _mm512_test_epi8_mask(bytes, _mm512_load_si512(&backers.bits));
}

template <uint32_t kLoads, bool kShortEnds>
struct HeldBackers {
  ptrdiff_t offsets[kLoads];
  __m512i shuffles[kLoads];
  __m512i bits;

  SG_INLINE explicit HeldBackers(const Backers& backers) : bits(_mm512_load_si512(&backers.bits)) {
#pragma GCC unroll 8
    for (uint32_t i = 0; i < kLoads; i++) {
      offsets[i] = backers.offsets[i];
      shuffles[i] = _mm512_load_si512(&backers.shuffles[i]);
    }
  }
  SG_INLINE uint64_t operator()(const uint8_t* own) const {
    const auto read = [&](uint32_t i) SG_INLINE_LAMBDA {
      return kShortEnds && i % (kLoads - 1) == 0 ? _mm512_castsi256_si512(_mm256_loadu_epi8(own + offsets[i]))
                                                 : _mm512_loadu_epi8(own + offsets[i]);
    };
    __m512i bytes = read(0);
#pragma GCC unroll 8
    for (uint32_t i = 1; i < kLoads; i++) bytes = _mm512_permutex2var_epi8(bytes, shuffles[i], read(i));
    return _mm512_test_epi8_mask(bytes, bits);
  }
};

SG_INLINE void with_held_backers(const Backers& backers, const auto& use) {
  if (backers.has_short_ends && backers.loads == 3) return use(HeldBackers<3, true>(backers));
  if (backers.has_short_ends && backers.loads == 4) return use(HeldBackers<4, true>(backers));
  if (backers.loads <= 3) return use(HeldBackers<3, false>(backers));
  if (backers.loads == 4) return use(HeldBackers<4, false>(backers));
  if (backers.loads == 5) return use(HeldBackers<5, false>(backers));
  use([&](const uint8_t* own) SG_INLINE_LAMBDA { return read_backers(own, backers, 0); });
}

SG_INLINE Vec pick(Vec table, Vec index) { return _mm512_permutexvar_epi32(index.raw, table.raw); }
constexpr uint32_t kNearWords = 32;
SG_INLINE Vec pick_near(const uint32_t* table, Vec index) {
  return _mm512_permutex2var_epi32(load(table).raw, index.raw, load(table + 16).raw);
}
SG_INLINE Mask test_bits(const uint32_t* bits, uint32_t size, Vec index, Mask live) {
  constexpr uint32_t kNearBits = 32 * kNearWords;
  if (size > 8 * kNearBits) return live & has_bit(gather(bits, index >> 5, live), index);
  Vec words = pick_near(bits, index >> 5);
  for (uint32_t from = kNearBits; from < size; from += kNearBits)
    words = select(index < from, words, pick_near(bits + from / 32, index >> 5));
  return live & has_bit(words, index);
}

using SG_LANES_NAMESPACE::load;
SG_INLINE Vec load(const uint16_t* from) { return _mm512_cvtepu16_epi32(_mm256_loadu_epi8(from)); }
SG_INLINE Vec shift_left(Vec a, Vec by) { return _mm512_sllv_epi32(a.raw, by.raw); }
SG_INLINE Vec place_of_bit(Vec bit) { return count_bits(bit - 1); }

SG_INLINE uint32_t signs(Vec words) { return _cvtmask16_u32(_mm512_movepi32_mask(words.raw)); }

SG_INLINE void store_signs(uint8_t* to, Vec words) { store_as<uint16_t>(to, signs(words)); }

SG_INLINE uint64_t nonzero_words(const uint64_t* words) {
  const __m512i low = _mm512_loadu_si512(words);
  const __m512i high = _mm512_loadu_si512(words + 8);
  return _mm512_kunpackb(_mm512_test_epi64_mask(high, high), _mm512_test_epi64_mask(low, low));
}

/// The places of the set bits, a byte each.
SG_INLINE __m512i places_of(uint64_t bits) {
  const __m512i all = (iota() * 0x04040404 + 0x03020100).raw;
  return _mm512_mask_compress_epi8(all, bits, all);
}
SG_INLINE Vec first_sixteen(__m512i bytes) { return _mm512_cvtepu8_epi32(_mm512_castsi512_si128(bytes)); }
SG_INLINE __m512i after_sixteen(__m512i bytes) { return _mm512_alignr_epi32(bytes, bytes, 4); }

SG_INLINE uint32_t* list_few_bits(uint32_t* to, uint64_t bits, uint32_t base) {
  return list_bits(to, bits, base);
}

SG_INLINE uint32_t* list_many_bits(uint32_t* to, uint64_t bits, uint32_t base) {
  __m512i places = places_of(bits);
#pragma GCC unroll 4
  for (uint32_t i = 0; i < 64; i += 16, places = after_sixteen(places))
    store(to + i, first_sixteen(places) + base);
  return to + std::popcount(bits);
}

SG_INLINE size_t list_bytes(const uint8_t* from, size_t size, uint32_t base, uint32_t* places, uint8_t* bytes,
                            size_t found) {
  Vec first = base;
  const auto take = [&](__m512i these) SG_INLINE_LAMBDA {
    const uint64_t any = _mm512_test_epi8_mask(these, these);
    const size_t end = found + std::popcount(any);
    for (__m512i at = places_of(any);; at = after_sixteen(at)) {
      store(places + found, first_sixteen(at) + first);
      _mm_storeu_epi8(bytes + found, _mm512_castsi512_si128(_mm512_permutexvar_epi8(at, these)));
      found += 16;
      if (found >= end) [[likely]]
        break;
    }
    found = end;
    first = first + 64;
  };
  for (; size > 64; from += 64, size -= 64) take(_mm512_loadu_epi8(from));
  take(_mm512_maskz_loadu_epi8(_bzhi_u64(~uint64_t{0}, size), from));
  return found;
}

SG_INLINE void number_edges(uint64_t bits, const uint32_t* numbers, uint32_t* to) {
  const Vec eight = _mm512_castsi256_si512(_mm256_loadu_epi8(numbers));
  const uint32_t* const end = to + std::popcount(bits);
  for (__m512i places = places_of(bits);; places = after_sixteen(places)) {
    const Vec place = first_sixteen(places);
    const Vec number = pick(eight, place >> 3);
    const Vec before = _mm512_andnot_si512(_mm512_sllv_epi32(Vec(~0U).raw, (place & 7).raw), number.raw);
    store(to, (number >> 8) + count_bits(before));
    to += 16;
    if (to >= end) [[likely]]
      return;
  }
}

SG_END_KERNEL
