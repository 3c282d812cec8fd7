// One site at a time, which is three times as fast as lanes without vector instructions.

#include "sweep/check/hash_sites.h"
#include "sweep/check/site_hash.h"

namespace seamgrid::portable {
namespace {

uint64_t hash_of(uint32_t site) {
  const auto [low, high] = hash_site(site);
  return low | uint64_t{high} << 32;
}

}  // namespace

uint64_t hash_detectors(RoundsView detectors, Sites sites) {
  uint64_t sum = 0;
  for (size_t round = 0; round < detectors.rounds(); ++round, sites.first += 1U << sites.detector_bits) {
    for (const uint32_t detector : detectors[round]) sum ^= hash_of(sites.first + detector);
  }
  return sum;
}

uint64_t hash_edges(RoundsView packed, Sites sites) {
  const uint32_t bits = sites.detector_bits;
  uint64_t sum = 0;
  for (size_t round = 0; round < packed.rounds(); ++round, sites.first += 1U << bits) {
    for (const uint32_t word : packed[round]) {
      const uint32_t from = word & ((1U << bits) - 1);
      const uint32_t to = (word >> bits) & ((2U << bits) - 1);
      sum ^= hash_of(sites.first + from) ^ (hash_of(sites.first + to) & -static_cast<uint64_t>(from != to));
    }
  }
  return sum;
}

}  // namespace seamgrid::portable
