#pragma once

// From the growing rows' lanes, in `halves` and `more_halves`, to lists of claims and meetings.

#include "decode/kernel/steps/neighbours.h"

SG_BEGIN_KERNEL

/// By a label's lane: all lanes but its own and the one by which it was reached, which is in the same
/// cluster.
SG_INLINE Vec onward_lanes(Vec label) { return ((shift_left(1, label & 15) & ~1U) | 1 << kOwnLane) ^ 0xFFFF; }

/// Rows that still have full edges to list, with names for positions and with 16 * their owners for labels.
/// Each has the lanes of those edges in the low half of `lanes`, and in the high half those whose neighbour
/// isn't awake.
template <bool kUniform>
struct RowQueue {
  RowColumns rows;
  uint32_t* lanes = rows.weights;
  size_t size = 0;

  SG_INLINE void add(Mask live, Vec its_lanes, Vec name, Vec owner, Vec shape) {
    const Mask has_any = live & overlap(its_lanes, 0xFFFF);
    pack(lanes + size, has_any, its_lanes);
    pack(rows.position + size, has_any, name);
    pack(rows.label + size, has_any, owner);
    if (!kUniform) pack(rows.shape + size, has_any, shape);
    size += count(has_any);
  }
};

/// It takes each queued row's lowest lane, and queues the row again if it has more. So all lanes of a vector
/// do work, however the edges are spread over the rows.
template <bool kUniform>
[[gnu::noinline]] void list_full_edges(State& state) {
  const RowColumns growing(state.growing);
  const size_t size = state.growing.size;
  const uint16_t* const full = state.halves.data();
  const uint16_t* const asleep = state.more_halves.data();
  Claims& claims = state.claims;
  Meetings& meetings = state.meetings;
  claims.size = meetings.size = 0;
  const Crosser<kUniform> cross(state);
  constexpr size_t kAtOnce = 1024;
  constexpr size_t kMostEdges = 15;  // Of a row.
  state.queue.reserve(kMostEdges * kAtOnce);
  for (size_t first = 0; first < size; first += kAtOnce) {
    RowQueue<kUniform> queue{RowColumns(state.queue)};
    for (size_t i = first; i < std::min(size, first + kAtOnce); i += kLanes) {
      const Vec label = load(growing.label + i);
      queue.add(first_lanes(size - i), (load(full + i) & onward_lanes(label)) | load(asleep + i) << 16,
                load(growing.position + i) << 4, label & ~15U, load(growing.shape + i));
    }

    claims.reserve(claims.size + kMostEdges * queue.size);
    meetings.reserve(meetings.size + kMostEdges * queue.size);
    uint32_t* const target = claims.target.data();
    uint32_t* const label = claims.label.data();
    uint32_t* const far = meetings.far.data();
    uint32_t* const meeting_owner = meetings.owner.data();
    size_t claim = claims.size;
    size_t meeting = meetings.size;
    const auto take_lowest = [&](Mask live, Vec lanes, Vec name, Vec owner, Vec shape) SG_INLINE_LAMBDA {
      const Vec bit = lanes & (Vec(0) - lanes);
      const Vec far_name = name + cross.step(place_of_bit(bit), shape, live);
      const Mask is_awake = (lanes >> 16 & bit) == 0;
      const Mask is_claim = live & ~is_awake;
      pack(target + claim, is_claim, far_name >> 4);
      pack(label + claim, is_claim, owner | (far_name & 15));
      claim += count(is_claim);
      const Mask is_meeting = live & is_awake;
      pack(far + meeting, is_meeting, far_name);
      pack(meeting_owner + meeting, is_meeting, owner | kWasAwake);
      meeting += count(is_meeting);
      return lanes ^ bit;
    };
    size_t i = 0;
    for (const Mask all = first_lanes(kLanes); i + kLanes <= queue.size; i += kLanes) {
      const Vec name = load(queue.rows.position + i);
      const Vec owner = load(queue.rows.label + i);
      const Vec shape = load(queue.rows.shape + i);
      queue.add(all, take_lowest(all, load(queue.lanes + i), name, owner, shape), name, owner, shape);
    }
    const Vec name = load(queue.rows.position + i);
    const Vec owner = load(queue.rows.label + i);
    const Vec shape = load(queue.rows.shape + i);
    Vec lanes = load(queue.lanes + i);
    for (Mask live = first_lanes(queue.size - i); count(live) != 0; live = live & overlap(lanes, 0xFFFF))
      lanes = take_lowest(live, lanes, name, owner, shape);
    claims.size = claim;
    meetings.size = meeting;
  }
}

SG_END_KERNEL
