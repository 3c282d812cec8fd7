#pragma once

// `read_rice` for x86. One running sum goes through all rounds of a block, so that no loop but the last,
// which only subtracts, has to stop where a round does.

#include <bit>

#include "base/lanes/lanes.h"
#include "rounds/rice/rice.h"

SG_BEGIN_LANES

/// The low parts of 8 gaps, and the three bytes after the last one's first, are then within 16 bytes.
constexpr uint32_t kMostUnpackedLowBits = 14;

#ifdef SG_LANES_AVX512

/// Stores the place of each set bit, plus `base`, in a byte. 64 bytes may change.
SG_INLINE uint8_t* list_ones(uint8_t* to, uint64_t bits, uint8_t base) {
  const __m512i all =
      _mm512_set_epi64(0x3F3E3D3C3B3A3938, 0x3736353433323130, 0x2F2E2D2C2B2A2928, 0x2726252423222120,
                       0x1F1E1D1C1B1A1918, 0x1716151413121110, 0x0F0E0D0C0B0A0908, 0x0706050403020100);
  const __m512i places = _mm512_add_epi8(all, _mm512_set1_epi8(base));
  _mm512_storeu_si512(to, _mm512_mask_compress_epi8(places, bits, places));
  return to + std::popcount(bits);
}

/// For each lane, the four bytes of `from` that `bytes` names. Sixteen low parts start at `from`.
SG_INLINE Vec pick_bytes(const uint8_t* from, Vec bytes, uint32_t /*low_bits*/) {
  return _mm512_permutexvar_epi8(bytes.raw, _mm512_loadu_si512(from));
}

#else

SG_INLINE uint8_t* list_ones(uint8_t* to, uint64_t bits, uint8_t base) {
  constexpr uint64_t kEachByte = 0x0101010101010101;
  uint64_t bases = base * kEachByte;
#pragma GCC unroll 8
  for (int i = 0; i < 8; i++, bits >>= 8, bases += 8 * kEachByte) {
    store_unaligned(to, kLaneMembers[bits & 0xFF] + bases);
    to += std::popcount(bits & 0xFF);
  }
  return to;
}

SG_INLINE Vec pick_bytes(const uint8_t* from, Vec bytes, uint32_t low_bits) {
  const __m128i first = _mm_loadu_si128(reinterpret_cast<const __m128i*>(from));
  const __m128i second = _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + low_bits));
  return {_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(first), bytes.low),
          _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(second), bytes.low)};
}

#endif

/// Stores where each of `count` or more unary parts ends, modulo 256. False if there are fewer, or if one may
/// be too long for that.
inline bool find_ones(ByteView unary, size_t count, uint8_t* ones) {
  const uint8_t* const enough = ones + count;
  uint32_t empty_words = 0;
  for (size_t at = 0; at < unary.size() && ones < enough; at += 8) {
    const auto bits = load_unaligned<uint64_t>(unary.data() + at);
    empty_words += bits == 0;
    ones = list_ones(ones, bits, 8 * at);
  }
  return ones >= enough && empty_words < 3;
}

/// sums[i] becomes the sum of the gaps from `first` through i, and of 1 for each. `first` is a multiple of 8.
inline void sum_gaps(const RiceCode& code, const uint8_t* ones, size_t first, size_t end, uint32_t* sums) {
  const uint32_t low_bits = code.low_bits;
  const Vec bit = iota() * low_bits;
  const Vec bytes = (bit >> 3) * 0x01010101 + 0x03020100;
  const uint8_t* lows = code.bytes.data() + first / 8 * low_bits;
  Vec before = 0;
  for (size_t i = first; i < end; i += kLanes, lows += kLanes / 8 * low_bits) {
    const Vec low = shift_right(pick_bytes(lows, bytes, low_bits), bit & 7) & ((1U << low_bits) - 1);
    const Vec high = (load(ones + i) - load(ones + i - 1) - 1) & 0xFF;
    const Vec sum = running_sum((high << low_bits | low) + 1);
    store(sums + i, sum + before);
    before = before + last_lane(sum);
  }
}

bool read_rice(const RiceCode& code, std::span<const uint32_t> starts, RoundLists& out) {
  constexpr size_t kAtOnce = 3 * kLanes;  // Most rounds take one step, whose end is then predicted.
  thread_local Bytes byte_scratch;
  thread_local std::vector<uint32_t> word_scratch;
  uint8_t* const ones = room_in(byte_scratch, size_t{starts.back()} + 2 * kRiceSlack) + 1;
  ones[-1] = -1;
  const ByteView unary = code.bytes.subspan(code.low_bytes());
  const bool sums_fit = (8 * unary.size()) << code.low_bits < UINT32_MAX;
  if (code.low_bits > kMostUnpackedLowBits || !sums_fit || !find_ones(unary, starts.back(), ones))
    return portable::read_rice(code, starts, out);

  uint32_t* const sums = room_in(word_scratch, kLanes + starts.back() + kAtOnce) + kLanes;
  const ptrdiff_t first = starts.front() / 8 * 8;
  sums[first - 1] = 0;
  sum_gaps(code, ones, first, starts.back(), sums);

  const size_t size = out.items.size() + starts.back() - starts.front();
  const size_t rounds_before = out.rounds();
  out.starts.resize(rounds_before + starts.size());
  uint32_t* const new_starts = out.starts.data() + rounds_before;
  size_t at = out.items.size();
  out.items.resize(size + kAtOnce);
  uint32_t* const items = out.items.data();
  for (size_t round = 0; round + 1 < starts.size(); round++) {
    const uint32_t* const from = sums + starts[round];
    const size_t count = starts[round + 1] - starts[round];
    const Vec before = from[-1] + 1;
    size_t i = 0;
    do {
#pragma GCC unroll 3
      for (size_t j = i; j < i + kAtOnce; j += kLanes) store(items + at + j, load(from + j) - before);
      i += kAtOnce;
    } while (i < count);
    new_starts[round + 1] = at += count;
  }
  out.items.resize(size);
  return true;
}

SG_END_LANES
