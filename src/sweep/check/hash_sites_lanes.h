#pragma once

// The functions of hash_sites.h, for AVX2 and AVX-512.

#include <array>

#include "base/scratch.h"
#include "sweep/check/hash_sites.h"
#include "sweep/check/site_hash.h"

SG_BEGIN_LANES

SG_INLINE uint32_t xor_of_lanes(Vec values) {
  std::array<uint32_t, kLanes> lanes;
  store(lanes.data(), values);
  uint32_t sum = 0;
  for (const uint32_t lane : lanes) sum ^= lane;
  return sum;
}

struct HashSum {
  Vec low;
  Vec high;

  SG_INLINE HashSum() : low(0), high(0) {}

  SG_INLINE void add(Vec site, Mask live) {
    const SiteHash<Vec> hash = hash_site(site);
    low = select(live, low ^ hash.low, low);
    high = select(live, high ^ hash.high, high);
  }
  SG_INLINE uint64_t total() const { return xor_of_lanes(low) | uint64_t{xor_of_lanes(high)} << 32; }
};

/// Takes rounds off the front of `rest`, about as many as the first-level cache holds, and gives each of
/// their items its round's first site. No loop over items then has to stop where a round does.
struct Stretch {
  std::span<const uint32_t> items;
  const uint32_t* round_sites = nullptr;  ///< Some more can be read after the last.

  SG_INLINE Stretch(RoundsView& rest, Sites& sites) {
    constexpr size_t kItems = 2048;
    constexpr size_t kAtOnce = 3 * kLanes;  // Most rounds take one step, whose end is then predicted.
    thread_local std::vector<uint32_t> scratch;
    const uint32_t* const starts = rest.starts.data();
    uint32_t* const spread = room_in(scratch, rest.all_items().size() + kAtOnce);
    const uint32_t first = starts[0];
    const Vec step = 1U << sites.detector_bits;
    Vec site = sites.first;
    size_t round = 0;
    for (size_t at = 0, rounds = rest.rounds(); round < rounds && at < kItems; site = site + step) {
      const size_t end = starts[++round] - first;
      do {
#pragma GCC unroll 3
        for (size_t i = 0; i < kAtOnce; i += kLanes) store(spread + at + i, site);
        at += kAtOnce;
      } while (at < end);
      at = end;
    }
    items = rest.slice(0, round).all_items();
    round_sites = spread;
    rest = rest.slice(round, rest.rounds() - round);
    sites.first += round << sites.detector_bits;
  }
};

uint64_t hash_detectors(RoundsView detectors, Sites sites) {
  HashSum sum;
  while (detectors.rounds() != 0) {
    const auto [items, round_sites] = Stretch(detectors, sites);
    for (size_t i = 0; i < items.size(); i += kLanes) {
      const Mask live = first_lanes(items.size() - i);
      sum.add(load(&items[i], live) + load(round_sites + i), live);
    }
  }
  return sum.total();
}

uint64_t hash_edges(RoundsView packed, Sites sites) {
  const uint32_t bits = sites.detector_bits;
  HashSum sum;
  while (packed.rounds() != 0) {
    const auto [words, round_sites] = Stretch(packed, sites);
    for (size_t i = 0; i < words.size(); i += kLanes) {
      const Mask live = first_lanes(words.size() - i);
      const Vec word = load(&words[i], live);
      const Vec round_site = load(round_sites + i);
      const Vec from = word & ((1U << bits) - 1);
      const Vec to = (word >> bits) & ((2U << bits) - 1);
      sum.add(from + round_site, live);
      sum.add(to + round_site, live & ~(from == to));
    }
  }
  return sum.total();
}

SG_END_LANES
