#include <bit>

#include "rounds/rice/rice.h"

namespace seamgrid::portable {

uint8_t* write_rice(RoundsView lists, uint32_t low_bits, uint8_t* to) {
  thread_local std::vector<uint32_t> scratch;
  uint32_t* const highs = room_in(scratch, lists.all_items().size());
  uint32_t* high = highs;
  BitWriter lows(to);
  for (size_t round = 0; round < lists.rounds(); round++) {
    uint32_t next = 0;
    for (const uint32_t item : lists[round]) {
      lows.append((item - next) & ((1U << low_bits) - 1), low_bits);
      *high++ = (item - next) >> low_bits;
      next = item + 1;
    }
  }
  BitWriter unary(lows.end());
  for (const uint32_t zeros : std::span(highs, high)) unary.append_unary(zeros);
  return unary.end();
}

bool read_rice(const RiceCode& code, std::span<const uint32_t> starts, RoundLists& out) {
  thread_local std::vector<uint32_t> scratch;
  const uint8_t* const bytes = code.bytes.data();
  // Item i's unary part ends at bit ones[i], and ones[-1] is -1.
  uint32_t* const ones = room_in(scratch, size_t{starts.back()} + 65) + 1;
  ones[-1] = -1;
  uint32_t* end = ones;
  for (size_t at = code.low_bytes(), bit = 0; end < ones + starts.back(); at += 8, bit += 64) {
    if (at >= code.bytes.size()) return false;
    for (auto word = load_unaligned<uint64_t>(bytes + at); word != 0; word &= word - 1)
      *end++ = bit + std::countr_zero(word);
  }

  const uint32_t low_bits = code.low_bits;
  const size_t before = out.items.size();
  out.items.resize(before + starts.back() - starts.front());
  uint32_t* item = out.items.data() + before;
  for (size_t round = 0; round + 1 < starts.size(); round++) {
    uint64_t next = 0;
    for (ptrdiff_t i = starts[round], last = starts[round + 1]; i < last; i++) {
      const uint32_t low = load_unaligned<uint32_t>(bytes + i * low_bits / 8) >> (i * low_bits % 8);
      next += uint64_t{ones[i] - ones[i - 1] - 1} << low_bits | (low & ((1U << low_bits) - 1));
      *item++ = next++;
    }
    if (next > UINT32_MAX) return false;
    out.starts.push_back(item - out.items.data());
  }
  return true;
}

}  // namespace seamgrid::portable
