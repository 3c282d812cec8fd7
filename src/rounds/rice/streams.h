#pragma once

// The functions of rice.h. Each rice_*.cc compiles them for an instruction set.

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/lanes/lanes.h"
#include "rounds/rice/rice.h"

SG_BEGIN_LANES

/// At least `size` entries of `scratch`, holding anything.
template <class T>
T* room_in(std::vector<T>& scratch, size_t size) {
  if (scratch.size() < size) scratch.resize(size);
  return scratch.data();
}

/// Writes all gaps, and then sixteen 0s.
inline void find_gaps(RoundsView lists, uint32_t* gaps) {
  const std::span<const uint32_t> items = lists.all_items();
  for (size_t i = 1; i < items.size(); i += kLanes) {
    const Mask live = first_lanes(items.size() - i);
    store(gaps + i, load(&items[i], live) - load(&items[i - 1], live) - 1);
  }
  for (const uint32_t start : lists.starts) {
    const size_t first = start - lists.starts.front();
    if (first < items.size()) gaps[first] = items[first];
  }
  store(gaps + items.size(), 0);
}

/// Takes kGroup values a step, which must fit 56 bits. Up to 16 more bytes may change.
template <uint32_t kGroup>
void write_low_bits(const uint32_t* lows, size_t size, uint32_t low_bits, uint8_t* to) {
  uint64_t pending = 0;
  uint32_t pending_bits = 0;
  for (size_t i = 0; i < size; i += kGroup) {
    uint64_t group = 0;
#pragma GCC unroll 4
    for (uint32_t j = 1; j <= kGroup; j++) group = group << low_bits | lows[i + kGroup - j];
    pending |= group << pending_bits;
    pending_bits += kGroup * low_bits;
    std::memcpy(to, &pending, 8);
    to += pending_bits / 8;
    pending >>= pending_bits & ~7U;
    pending_bits %= 8;
  }
}

void write_rice(RoundsView lists, uint32_t low_bits, Bytes& out) {
  thread_local std::vector<uint32_t> words;
  thread_local Bytes bytes;
  const size_t size = lists.all_items().size();
  if (size == 0) return;
  uint32_t* const lows = room_in(words, 2 * (size + kLanes));
  uint32_t* const ones = lows + size + kLanes;
  find_gaps(lists, lows);
  Vec last_one = -1;
  for (size_t i = 0; i < size; i += kLanes) {
    const Vec gap = load(lows + i);
    const Vec one = running_sum((gap >> low_bits) + 1) + last_one;
    last_one = last_lane(one);
    store(ones + i, one);
    store(lows + i, gap & ((1U << low_bits) - 1));
  }

  const size_t low_start = out.size();
  const size_t high_start = low_start + (size * low_bits + 7) / 8;
  const size_t high_bits = size_t{ones[size - 1]} + 1;
  out.resize(high_start + high_bits / 8 + 16);
  (4 * low_bits <= 56 ? write_low_bits<4> : write_low_bits<2>)(lows, size, low_bits, &out[low_start]);

  // A byte for each bit, so that no store waits for another.
  uint8_t* const flags = room_in(bytes, high_bits + 64);
  std::memset(flags, 0, high_bits + 64);
  for (size_t i = 0; i < size; i++) flags[ones[i]] = 1;
  uint8_t* const high = &out[high_start];
  for (size_t bit = 0; bit < high_bits; bit += 64) {
    const uint64_t word = match_bytes(flags + bit, 1);
    std::memcpy(high + bit / 8, &word, 8);
  }
  out.resize(high_start + (high_bits + 7) / 8);
}

/// Whether a round's items, summed modulo 2^32 from gaps whose high parts total `highs`, are the true ones.
inline bool fits_words(std::span<const uint32_t> items, uint64_t highs, uint32_t low_bits) {
  if ((highs + items.size()) << low_bits <= UINT32_MAX) return true;
  return highs << low_bits <= UINT32_MAX && items.back() != UINT32_MAX &&
         std::ranges::adjacent_find(items, std::greater_equal()) == items.end();
}

bool read_rice(const RiceCode& code, uint32_t skip, std::span<const uint32_t> sizes, RoundLists& out) {
  thread_local std::vector<uint32_t> words;
  thread_local Bytes padded;
  const size_t wanted = std::accumulate(sizes.begin(), sizes.end(), size_t{0});
  const uint32_t low_bits = code.low_bits;
  uint8_t* const bytes = room_in(padded, code.bytes.size() + 8);
  std::memset(std::copy(code.bytes.begin(), code.bytes.end(), bytes), 0, 8);

  // Item i's unary part ends at bit ones[i], and ones[-1] is -1.
  uint32_t* const ones = room_in(words, 1 + skip + wanted + 64 + kLanes) + 1;
  ones[-1] = -1;
  uint32_t* end = ones;
  for (size_t at = (size_t{code.items} * low_bits + 7) / 8, bit = 0; end < ones + skip + wanted;
       at += 8, bit += 64) {
    if (at >= code.bytes.size()) return false;
    uint64_t word = 0;
    std::memcpy(&word, bytes + at, 8);
    end = list_bits(end, word, bit);
  }

  size_t size = out.items.size();
  out.items.resize(size + wanted + kLanes);
  uint32_t* const items = out.items.data();
  const Vec lane_bits = iota() * low_bits;
  const uint32_t* one = ones + skip;
  bool fits = true;
  for (const uint32_t round_size : sizes) {
    Vec last = -1;
    for (uint32_t i = 0; i < round_size; i += kLanes) {
      const Vec bit = lane_bits + (one - ones + i) * low_bits;
      const Vec low = shift_right(gather_words(bytes, bit >> 3, first_lanes(round_size - i)), bit & 7);
      const Vec high = load(one + i) - load(one + i - 1) - 1;
      const Vec item = running_sum((high << low_bits | (low & ((1U << low_bits) - 1))) + 1) + last;
      last = last_lane(item);
      store(items + size + i, item);
    }
    const uint32_t before = one[-1];
    one += round_size;
    fits &= fits_words({items + size, round_size}, one[-1] - before - round_size, low_bits);
    size += round_size;
    out.starts.push_back(size);
  }
  out.items.resize(size);
  return fits;
}

SG_END_LANES
