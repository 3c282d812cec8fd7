#pragma once

// Putting a tick's fills in edge order.

#include <numeric>

#include "decode/kernel/reading.h"

SG_BEGIN_LANES

/// For each of some distinct edges, how many of them are lower.
inline void rank_by_counting(const EdgeId* edges, uint32_t size, uint32_t* ranks) {
  for (uint32_t i = 0; i < size; i += kLanes) {
    const Vec edge = load(edges + i);
    Vec rank = 0;
    for (uint32_t other = 0; other < size; other++) rank = select(Vec(edges[other]) < edge, rank + 1, rank);
    store(ranks + i, rank);
  }
}

/// The same by a radix sort, for many edges. `order` is scratch.
inline void rank_by_radix(const EdgeId* edges, uint32_t size, EdgeId end, uint32_t* ranks, uint32_t* order) {
  std::iota(order, order + size, 0);
  for (uint32_t shift = 0; shift < 32 && end >> shift != 0; shift += 8) {
    uint32_t places[257] = {};
    for (uint32_t i = 0; i < size; i++) places[(edges[i] >> shift & 0xFF) + 1]++;
    std::partial_sum(places, places + 257, places);
    for (uint32_t i = 0; i < size; i++) ranks[places[edges[order[i]] >> shift & 0xFF]++] = order[i];
    std::copy_n(ranks, size, order);
  }
  for (uint32_t i = 0; i < size; i++) ranks[order[i]] = i;
}

/// Sorts the fills from `first` on. No edge is there twice.
inline void order_fills(Run& run, uint32_t first) {
  constexpr uint32_t kMostCounted = 160;
  const uint32_t size = run.fills.size - first;
  if (size < 2) return;
  run.list.reserve(size);
  run.spare.reserve(size);
  const Fills fills{run.fills.first + first, run.fills.second + first, run.fills.edge + first};
  const Crossings copy = run.spare;
  uint32_t* const ranks = run.list.at;
  if (size <= kMostCounted) {
    rank_by_counting(fills.edge, size, ranks);
  } else {
    rank_by_radix(fills.edge, size, run.round_edge(run.slab.rounds()), ranks, copy.edge);
  }
  for (uint32_t i = 0; i < size; i += kLanes) {
    store(copy.from + i, load(fills.first + i));
    store(copy.to + i, load(fills.second + i));
    store(copy.edge + i, load(fills.edge + i));
  }
  for (uint32_t i = 0; i < size; i++) {
    const uint32_t rank = ranks[i];
    fills.first[rank] = copy.from[i];
    fills.second[rank] = copy.to[i];
    fills.edge[rank] = copy.edge[i];
  }
}

SG_END_LANES
