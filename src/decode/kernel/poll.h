#pragma once

// Finding the edges that fill from both ends.

#include "decode/kernel/stencils.h"

SG_BEGIN_LANES

SG_INLINE Vec reach_of(Vec state, Vec tick) {
  // Only a couple's clock can be ahead of the tick.
  return min(select(overlap(state, kActive), state + tick, state) & kClockMask, tick);
}

/// Moves the pairs that are full to `run.fills`, and drops those within one cluster. Keeps their order.
inline void poll(Run& run, Columns<Pairs>& open) {
  run.fills.reserve_more(open.size);
  const Pairs pairs = open;
  const Fills fills = run.fills;
  const uint32_t* const states = run.nodes.state;
  const Vec tick = run.tick;
  uint32_t kept = 0;
  uint32_t filled = run.fills.size;
  for (uint32_t i = 0, size = open.size; i < size; i += kLanes) {
    const Mask live = first_lanes(size - i);
    const Vec first_and_weight = load(pairs.first_and_weight + i);
    const Vec first = first_and_weight >> kWeightBits;
    const Vec second = load(pairs.second + i);
    const Vec edge = load(pairs.edge + i);
    const Vec first_state = gather(states, first, live);
    const Vec second_state = gather(states, second, live);
    const Mask apart = overlap(first_state ^ second_state, ~0U << kRootShift);
    const Mask short_of =
        reach_of(first_state, tick) + reach_of(second_state, tick) < (first_and_weight & kWeightMask);
    const Mask keep = apart & short_of;
    const Mask full = apart & ~short_of;
    pack(pairs.first_and_weight + kept, keep, first_and_weight);
    pack(pairs.second + kept, keep, second);
    pack(pairs.edge + kept, keep, edge);
    kept += count(keep);
    pack(fills.first + filled, full, first);
    pack(fills.second + filled, full, second);
    pack(fills.edge + filled, full, edge);
    filled += count(full);
  }
  open.size = kept;
  run.fills.size = filled;
}

/// Starts polling the edges between two defects that have this weight.
inline void open_direct_pairs(Run& run, uint32_t weight) {
  if ((run.direct_weights >> weight & 1) == 0) return;
  const uint32_t found = find_bytes(run.direct.waiting, run.direct.size, weight, run.list);
  run.open_direct.reserve_more(found);
  const Pairs all = run.direct;
  const Pairs open = run.open_direct;
  const uint32_t* const list = run.list.at;
  const uint32_t size = run.open_direct.size;
  for (uint32_t i = 0; i < found; i += kLanes) {
    const Mask live = first_lanes(found - i);
    const Vec pair = load(list + i);
    store(open.first_and_weight + size + i, gather(all.first_and_weight, pair, live));
    store(open.second + size + i, gather(all.second, pair, live));
    store(open.edge + size + i, gather(all.edge, pair, live));
  }
  run.open_direct.size += found;
}

SG_END_LANES
