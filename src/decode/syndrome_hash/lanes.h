#pragma once

#include "decode/spread_rounds.h"
#include "decode/syndrome_hash/hash.h"

SG_BEGIN_LANES

/// `syndrome_hash::hash_of` in the live lanes, and 0 in the others.
SG_INLINE Vec hash_keys(Vec keys, Mask live) {
  const Vec product = (keys + 1) * syndrome_hash::kFirstFactor;
  return select(live, (product ^ product >> 15) * syndrome_hash::kSecondFactor, 0);
}

// NOLINTNEXTLINE(misc-definitions-in-headers): one source file for each instruction set includes this.
uint32_t hash_syndrome(const syndrome_hash::Input& input, syndrome_hash::Scratch& scratch) {
  using syndrome_hash::kRoundShift;
  const std::span<const uint32_t> defects = input.defects.all_items();
  const std::span<const uint32_t> edges = input.edges.all_items();
  uint32_t* const keys = scratch.keys.room(std::max(defects.size(), edges.size()));
  uint32_t* const first_ends = scratch.first_ends.room(edges.size());
  Vec hash = 0;

  spread_rounds(input.defects, [&](uint32_t round) SG_INLINE_LAMBDA {
    return [=](size_t i) SG_INLINE_LAMBDA { store(keys + i, round << kRoundShift); };
  });
  for (size_t i = 0; i < defects.size(); i += kLanes) {
    const Mask live = first_lanes(defects.size() - i);
    hash = hash ^ hash_keys(load(keys + i) + load(defects.data() + i, live), live);
  }

  spread_rounds(input.edges, [&](uint32_t round) SG_INLINE_LAMBDA {
    return [=, first = input.first_ends[round]](size_t i) SG_INLINE_LAMBDA {
      store(keys + i, round << kRoundShift);
      store(first_ends + i, first);
    };
  });
  for (size_t i = 0; i < edges.size(); i += kLanes)
    store(first_ends + i, load(first_ends + i) + load(edges.data() + i, first_lanes(edges.size() - i)));
  look_up(input.ends, first_ends, edges.size());
  for (size_t i = 0; i < edges.size(); i += kLanes) {
    const Mask live = first_lanes(edges.size() - i);
    const Vec ends = load(first_ends + i);
    const Vec to = ends >> 16;
    hash = hash ^ hash_keys(load(keys + i) + (ends & 0xFFFF), live);
    hash = hash ^ hash_keys(load(keys + i) + to, live & ~(to == syndrome_hash::kNoEnd));
  }

  store(keys, hash);
  uint32_t total = 0;
  for (const uint32_t lane : std::span(keys, kLanes)) total ^= lane;
  return total;
}

SG_END_LANES
