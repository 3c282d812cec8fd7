#pragma once

// Skipping ticks in which nothing can happen.

#include "decode/kernel/poll.h"

SG_BEGIN_LANES

/// More ticks than any edge takes to fill.
constexpr uint32_t kNever = 2 * kMaxWeight;

/// In each lane, the ticks until the first of its pairs fills, if no cluster starts or stops.
inline Vec ticks_to_fill(const Run& run, const Columns<Pairs>& open) {
  const Vec tick = run.tick;
  // A node grows if it is active, or is of a couple whose clock is ahead.
  const Vec latest_clock = min(tick, kClockMask);
  Vec soonest = kNever;
  for (size_t i = 0; i < open.size; i += kLanes) {
    const Polled pairs = poll_lanes(open, i, open.size, run.nodes.state, tick);
    const Mask first = latest_clock < (pairs.first_state & (kActive | kClockMask));
    const Mask second = latest_clock < (pairs.second_state & (kActive | kClockMask));
    const Vec ticks = select(first & second, (pairs.gap + 1) >> 1, pairs.gap);
    soonest = min(soonest, select(pairs.apart & (first | second), ticks, kNever));
  }
  return soonest;
}

/// How many of the next ticks will fill no edge. It reads every node and pair.
inline uint32_t quiet_ticks(const Run& run) {
  const Vec tick = run.tick;
  Vec soonest = min(ticks_to_fill(run, run.open_direct.all), ticks_to_fill(run, run.open_other.all));
  for (size_t i = 0, size = run.nodes.size; i < size; i += kLanes) {
    const Vec alarm = load(run.nodes.alarm + i);
    const Vec ticks = ((Vec(-1) - alarm - tick) & kClockMask) + 1;
    soonest = min(soonest, select(first_lanes(size - i) & overlap(alarm, kActive), ticks, kNever));
  }
  for (size_t i = 0, size = run.direct.size; i < size; i += kLanes) {
    const Vec ticks = ((load(run.direct.waiting + i) + 1) >> 1) - tick;
    soonest = min(soonest, select(first_lanes(size - i) & (Vec(0) < ticks), ticks, kNever));
  }
  return least(soonest) - 1;
}

SG_END_LANES
