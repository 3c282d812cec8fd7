#pragma once

#include <cstdint>

namespace seamgrid {

/// What one error flips, as four *places* of 16 bits, the first in the lowest.
///
/// A place is a detector, counted from the first of the error's round, or else has the top bit set and is
/// unused. The used ones come first, and the first is always used. Its top bit says instead that the error is
/// *special*: it flips more than its places, and `special_of` says what. One that needs no place flips
/// detector 0 twice.
using Flips = uint64_t;

constexpr uint32_t kPlaceBits = 16;
constexpr uint32_t kPlaces = 4;
constexpr uint64_t kEachPlace = 0x0001000100010001;
constexpr uint32_t kPlaceTopBit = 0x8000;

/// How many places are used.
constexpr uint32_t used_places(Flips flips) {
  return kPlaces - ((flips >> (2 * kPlaceBits - 1) & kEachPlace) * kEachPlace >> 3 * kPlaceBits);
}

/// The last place of a special error holds a set of observables, if that is below this. Otherwise the last
/// two hold this plus an index into `NoiseTable::listed`.
constexpr uint32_t kListedTag = 0x4000;

struct Special {
  bool is_listed;
  uint32_t number;  ///< Of the listed error, or else of the set of observables.
};

constexpr Special special_of(Flips flips) {
  const uint32_t tag = (flips >> 3 * kPlaceBits) % kPlaceTopBit;
  if (tag < kListedTag) return {false, tag};
  return {true,
          (tag - kListedTag) * kPlaceTopBit + static_cast<uint32_t>(flips >> 2 * kPlaceBits) % kPlaceTopBit};
}

constexpr Flips listed_flips(uint32_t index) {
  const uint64_t low = kPlaceTopBit | index % kPlaceTopBit;
  const uint64_t high = kPlaceTopBit | (kListedTag + index / kPlaceTopBit);
  return kPlaceTopBit | low << 2 * kPlaceBits | high << 3 * kPlaceBits;
}

}  // namespace seamgrid
