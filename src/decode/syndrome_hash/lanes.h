#pragma once

#include "decode/spread_rounds.h"
#include "decode/syndrome_hash/hash.h"

SG_BEGIN_LANES

/// `syndrome_hash::hash_of` in the live lanes, and 0 in the others.
SG_INLINE Vec hash_keys(Vec keys, Mask live) {
  const Vec product = (keys + 1) * syndrome_hash::kFirstFactor;
  return select(live, (product ^ product >> 15) * syndrome_hash::kSecondFactor, 0);
}

SG_INLINE Vec hash_defects(RoundsView lists, uint32_t first_round, syndrome_hash::Scratch& scratch) {
  const std::span<const uint32_t> defects = lists.all_items();
  uint32_t* const keys = scratch.keys.fresh_room(defects.size());
  spread_rounds(lists, [&](uint32_t round) SG_INLINE_LAMBDA {
    return [=](size_t i)
               SG_INLINE_LAMBDA { store(keys + i, (first_round + round) << syndrome_hash::kRoundShift); };
  });
  Vec hash = 0;
  for (size_t i = 0; i < defects.size(); i += kLanes) {
    const Mask live = first_lanes(defects.size() - i);
    hash = hash ^ hash_keys(load(keys + i) + load(defects.data() + i, live), live);
  }
  return hash;
}

SG_INLINE Vec hash_edges(const syndrome_hash::Input& input, RoundsView lists, uint32_t first_round,
                         syndrome_hash::Scratch& scratch) {
  const std::span<const uint32_t> edges = lists.all_items();
  uint32_t* const keys = scratch.keys.fresh_room(edges.size());
  uint32_t* const first_ends = scratch.first_ends.fresh_room(edges.size());
  spread_rounds(lists, [&](uint32_t round) SG_INLINE_LAMBDA {
    return [=, first = input.first_ends[first_round + round]](size_t i) SG_INLINE_LAMBDA {
      store(keys + i, (first_round + round) << syndrome_hash::kRoundShift);
      store(first_ends + i, first);
    };
  });
  for (size_t i = 0; i < edges.size(); i += kLanes)
    store(first_ends + i, load(first_ends + i) + load(edges.data() + i, first_lanes(edges.size() - i)));
  look_up(input.ends, first_ends, edges.size());
  Vec hash = 0;
  for (size_t i = 0; i < edges.size(); i += kLanes) {
    const Mask live = first_lanes(edges.size() - i);
    const Vec ends = load(first_ends + i);
    const Vec to = ends >> 16;
    hash = hash ^ hash_keys(load(keys + i) + (ends & 0xFFFF), live);
    hash = hash ^ hash_keys(load(keys + i) + to, live & ~(to == syndrome_hash::kNoEnd));
  }
  return hash;
}

// NOLINTNEXTLINE(misc-definitions-in-headers): one source file for each instruction set includes this.
uint32_t hash_syndrome(const syndrome_hash::Input& input, syndrome_hash::Scratch& scratch) {
  Vec hash = 0;
  in_pieces(input.defects, [&](uint32_t first, RoundsView piece)
                               SG_INLINE_LAMBDA { hash = hash ^ hash_defects(piece, first, scratch); });
  in_pieces(input.edges, [&](uint32_t first, RoundsView piece)
                             SG_INLINE_LAMBDA { hash = hash ^ hash_edges(input, piece, first, scratch); });
  std::array<uint32_t, kLanes> lanes;
  store(lanes.data(), hash);
  uint32_t total = 0;
  for (const uint32_t lane : lanes) total ^= lane;
  return total;
}

SG_END_LANES
