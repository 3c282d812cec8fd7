#pragma once

// What the vector steps share: reading a node's reach, its edges and its place in the tables.

#include <bit>

#include "base/lanes/lanes.h"
#include "decode/kernel/run.h"

SG_BEGIN_LANES

using namespace kernel;

SG_INLINE Vec reach_of(Vec state, Vec tick) {
  // Only a couple's clock can be ahead of the tick.
  return min(select(overlap(state, kActive), state + tick, state) & kClockMask, tick);
}

/// A weight of 0 stays.
SG_INLINE Vec discounted(Vec weights, Vec discounts) { return min(weights, discounts ^ kWeightMask); }

/// A stencil, placed at a node.
struct Arcs {
  Mask present;
  Vec weight;
  Vec step;  ///< To the other end's position, or 0 for the boundary.
  Vec edge;

  /// The least weight above `reach`, or kNoWeight.
  SG_INLINE uint32_t next_weight(uint32_t reach) const {
    return least(select(Vec(reach) < weight, weight, kNoWeight));
  }
};

/// What reading stencils takes, in registers.
template <bool kDiscounts>
struct StencilReader {
  /// How many nodes ahead to prefetch.
  static constexpr uint32_t kAhead = 8;

  const Stencil* stencils;
  const uint8_t* continues;
  const uint8_t* discounts;

  SG_INLINE explicit StencilReader(const Run& run)
      : stencils(run.tables.stencils), continues(run.tables.continues), discounts(run.discounts) {}

  SG_INLINE Arcs read(uint32_t stencil, Position position) const {
    const Vec steps = load(stencils[stencil].steps);
    Arcs arcs{overlap(steps, kWeightMask), steps & kWeightMask, shift_signed(steps, kWeightBits),
              load(stencils[stencil].edges) + position * kPlaceEdges};
    if (kDiscounts) {
      const uint8_t* const upwards = discounts + size_t{position} * kPlaceEdges + stencils[stencil].edges[0];
      arcs.weight = discounted(arcs.weight, load_and_gather(upwards, discounts, arcs.edge));
    }
    return arcs;
  }

  /// For a node that will soon be read. On a busy machine, a large slab's discounts are out of the cache.
  SG_INLINE void prefetch(const Nodes& nodes, Node node) const {
    if (!kDiscounts) return;
    const uint8_t* const own = discounts + size_t{nodes.position[node]} * kPlaceEdges;
    const uint32_t* const downwards = stencils[nodes.site[node] >> kWeightBits].edges + kPlaceEdges;
#pragma GCC unroll 8
    for (uint32_t i = 0; i < kPlaceEdges; i++) __builtin_prefetch(own + static_cast<int32_t>(downwards[i]));
  }

  /// Moves on to the detector's next stencil, if it has one. Most don't.
  SG_INLINE bool advance(uint32_t& stencil) const { return __builtin_expect(continues[stencil++], 0) != 0; }
};

/// Where some positions of the slab are in the tables.
struct Entries {
  Vec round;
  Vec index;  ///< Into those that go by place.
};

SG_INLINE Entries look_up(const Run& run, Vec position, Mask mask) {
  const Vec rounds_before = position / run.by_stride;
  const Vec round = rounds_before - 1;
  return {round, gather(run.layers.at, round, mask) + position - rounds_before * run.tables.stride};
}

/// Lists in `found` the places of the bytes that equal `value`, in order, and returns how many.
inline uint32_t find_bytes(const uint8_t* bytes, uint32_t size, uint8_t value, Column<uint32_t>& found) {
  found.reserve(size);
  uint32_t* end = found.at;
  for (uint32_t first = 0; first < size; first += 64 * 64) {
    uint64_t matches[64];
    uint64_t any = 0;  // Most blocks have no match.
    const uint32_t blocks = std::min((size - first + 63) / 64, 64U);
    for (uint32_t block = 0; block < blocks; block++) {
      matches[block] = match_bytes(bytes + first + size_t{64} * block, value);
      any |= uint64_t{matches[block] != 0} << block;
    }
    if (size - first <= 64 * 64) matches[blocks - 1] &= ~uint64_t{0} >> (-size & 63);
    for (; any != 0; any &= any - 1) {
      const uint32_t block = std::countr_zero(any);
      end = list_bits(end, matches[block], first + 64 * block);
    }
  }
  return end - found.at;
}

SG_END_LANES
