#pragma once

// The functions of hash_sites.h, for AVX2 and AVX-512.

#include <array>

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

uint64_t hash_detectors(RoundsView detectors, Sites sites) {
  HashSum sum;
  Vec round_site = sites.first;
  for (size_t round = 0; round < detectors.rounds();
       ++round, round_site = round_site + (1U << sites.detector_bits)) {
    const size_t end = detectors.starts[round + 1];
    for (size_t i = detectors.starts[round]; i < end; i += kLanes) {
      const Mask live = first_lanes(end - i);
      sum.add(load(detectors.items + i, live) + round_site, live);
    }
  }
  return sum.total();
}

uint64_t hash_edges(const uint32_t* packed, std::span<const uint32_t> starts, Sites sites, uint32_t& all) {
  const uint32_t bits = sites.detector_bits;
  HashSum sum;
  Vec words = 0;
  Vec round_site = sites.first;
  for (size_t round = 0; round + 1 < starts.size(); ++round, round_site = round_site + (1U << bits)) {
    const size_t end = starts[round + 1] - starts[0];
    for (size_t i = starts[round] - starts[0]; i < end; i += kLanes) {
      const Mask live = first_lanes(end - i);
      const Vec word = load(packed + i);
      const Vec from = word & ((1U << bits) - 1);
      const Vec to = (word >> bits) & ((2U << bits) - 1);
      words = select(live, words ^ word, words);
      sum.add(from + round_site, live);
      sum.add(to + round_site, live & ~(from == to));
    }
  }
  all = xor_of_lanes(words);
  return sum.total();
}

SG_END_LANES
