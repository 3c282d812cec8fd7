#pragma once

// The operations of rows.h for any processor, and what each means.

#include "decode/kernel/rows/narrow.h"

SG_BEGIN_KERNEL

constexpr uint32_t kRows = 1;
/// The lanes of `kRows` rows.
using Rows = Row;
using RowHalves = uint64_t __attribute__((vector_size(16)));

/// Whether `read_rows` leaves 0 in the boundary's lane.
constexpr bool kReadsBoundaryAsZero = false;

/// From a function of the row's place among them.
SG_INLINE Rows each_row(const auto& row) { return row(0); }

/// The cells in the rows' lanes, given functions for a row's own cell and its shape. Lanes without a
/// neighbour may have any cell. At least `kLoads` loads are made, so that their loop is predicted.
template <uint32_t kLoads, uint32_t kLoadBytes>
SG_INLINE Rows read_rows(const auto& cell_of, const auto& shape_of) {
  const uint8_t* const cell = cell_of(0);
  const int32_t* const steps = &shape_of(0).steps[0];
  const auto eight = [&](uint32_t first) SG_INLINE_LAMBDA {
    uint64_t bytes = 0;
#pragma GCC unroll 8
    for (uint32_t i = 0; i < 8; i++) bytes |= uint64_t{cell[steps[first + i] >> 4]} << 8 * i;
    return bytes;
  };
  return Row(RowHalves{eight(0), eight(8)});
}

/// Each row's own lane, in all of its lanes.
SG_INLINE Rows spread_own(Rows rows) { return Rows{} + rows[kOwnLane]; }

/// The top bit of each lane.
SG_INLINE uint64_t top_bits(Rows rows) {
  const RowHalves ones = RowHalves(rows) >> 7 & 0x0101010101010101;
  return ones[0] * 0x0102040810204080 >> 56 | ones[1] * 0x0102040810204080 >> 56 << 8;
}
/// A bit for each lane in which a <= b.
SG_INLINE uint64_t at_most(Rows a, Rows b) { return top_bits(Rows(a <= b)); }

/// For each of sixteen rows: its least byte << 8 | the first lane that has it.
SG_INLINE Vec least_lanes(const Rows (&rows)[16]) {
  return make_lanes([&](uint32_t i) {
    int16_t key = INT16_MAX;
    for (int16_t lane = 0; lane < 16; lane++) key = std::min<int16_t>(key, rows[i][lane] << 4 | lane);
    return key >> 4 << 8 | (key & 15);
  });
}
/// For each of sixteen rows: its own lane.
SG_INLINE Vec own_lanes(const Rows (&rows)[16]) {
  return make_lanes([&](uint32_t i) { return rows[i][kOwnLane]; });
}

/// A bit for each slot whose backer is in the plane. `own` is the row's byte there. At least `least_loads`
/// loads are made.
SG_INLINE uint64_t read_backers(const uint8_t* own, const Backers& backers, uint32_t /*least_loads*/) {
  uint64_t found = 0;
#pragma GCC unroll 4
  for (uint32_t slot = backers.first_slot; slot < 64; slot++)
    found |= uint64_t{(own[backers.bytes[slot]] & backers.bits[slot]) != 0} << slot;
  return found;
}
/// Calls `use` with a function that does the same from `own` alone, and keeps what it can in registers.
SG_INLINE void with_held_backers(const Backers& backers, const auto& use) {
  use([&](const uint8_t* own) { return read_backers(own, backers, 0); });
}

/// From sixteen words, by the low four bits of each lane.
SG_INLINE Vec pick(const Vec& table, const Vec& index) {
  return make_lanes([&](uint32_t i) { return table.lane[index.lane[i] % 16]; });
}
constexpr uint32_t kNearWords = 16;
/// The same from `kNearWords` words.
SG_INLINE Vec pick_near(const uint32_t* table, const Vec& index) { return pick(load(table), index); }
/// The live lanes whose bit is set in a map of `size` bits. Up to 64 words past its end may be read.
SG_INLINE Mask test_bits(const uint32_t* bits, uint32_t /*size*/, const Vec& index, const Mask& live) {
  return live & has_bit(gather(bits, index >> 5, live), index);
}

using SG_LANES_NAMESPACE::load;
SG_INLINE Vec load(const uint16_t* from) {
  return make_lanes([&](uint32_t i) { return from[i]; });
}
/// Each lane by its own count, below 32.
SG_INLINE Vec shift_left(const Vec& a, const Vec& by) {
  return make_lanes([&](uint32_t i) { return a.lane[i] << by.lane[i]; });
}
/// For the lanes that have one bit.
SG_INLINE Vec place_of_bit(const Vec& bit) {
  return make_lanes([&](uint32_t i) { return lowest(bit.lane[i]); });
}

/// The top bit of each lane.
SG_INLINE uint32_t signs(const Vec& words) {
  uint32_t bits = 0;
  for (uint32_t i = 0; i < kLanes; i++) bits |= words.lane[i] >> 31 << i;
  return bits;
}

/// The same, into two bytes.
SG_INLINE void store_signs(uint8_t* to, Vec words) { store_as<uint16_t>(to, signs(words)); }

/// A bit for each of sixteen words that isn't 0.
SG_INLINE uint64_t nonzero_words(const uint64_t* words) {
  uint64_t bits = 0;
  for (uint32_t i = 0; i < 16; i++) bits |= uint64_t{words[i] != 0} << i;
  return bits;
}

/// `list_bits` for a word that has about half of its bits. 64 more words may change.
SG_INLINE uint32_t* list_many_bits(uint32_t* to, uint64_t bits, uint32_t base) {
  return list_bits(to, bits, base);
}

SG_END_KERNEL
