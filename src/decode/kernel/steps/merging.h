#pragma once

// Union-find on the owners. Few meetings join two clusters, so vectors sift them, and only those are sorted.

#include "decode/kernel/steps/neighbours.h"
#include "decode/spread_rounds.h"

SG_BEGIN_KERNEL

template <bool kUniform>
void find_fills(State& state) {
  uint32_t* const far_names = state.meetings.far.data();
  uint32_t* const owners = state.meetings.owner.data();
  uint32_t* const far_owners = state.words.room(state.meetings.size);
  size_t size = 0;
  const size_t meetings = state.meetings.size;
  for (size_t i = 0; i < meetings; i += kLanes) {  // Position 0 is outside, like the boundary.
    const Vec far = load(far_names + i);
    store(far_owners + i, select(overlap(far, 15), far >> 4, 0));
  }
  with_labels(state, [&](const auto* labels) SG_INLINE_LAMBDA { look_up(labels, far_owners, meetings); });
  for (size_t i = 0; i < meetings; i += kLanes) {
    const Mask live = first_lanes(meetings - i);
    const Vec far = load(far_names + i);
    const Vec owner = load(owners + i);
    const Vec far_label = load(far_owners + i);
    const Mask apart = live & overlap(far_label ^ owner, ~15U);
    pack(far_names + size, apart, far);
    pack(owners + size, apart, owner);
    pack(far_owners + size, apart, far_label >> 4);
    size += count(apart);
  }

  Fills& fills = state.fills;
  fills.reserve(fills.size + size);
  const size_t first = fills.joined;
  uint32_t* const lesser_name = &fills.lesser_name[first];
  uint32_t* const greater_name = &fills.greater_name[first];
  uint32_t* const fill_owner = &fills.owner[first];
  uint32_t* const other_owner = &fills.other_owner[first];
  uint32_t* const fill_root = fills.root.data();
  uint32_t* const other_root = fills.other_root.data();
  const uint32_t* const roots = state.owners.root.data();
  const uint32_t* const growing = state.owners.growing.data();
  const uint32_t owner_count = state.owners.size;
  const Crosser<kUniform> cross(state);
  size_t found = fills.size - first;
  for (size_t i = 0; i < size; i += kLanes) {
    const Mask live = first_lanes(size - i);
    const Vec far = load(far_names + i);
    const Vec near = cross(far, live);
    const Vec owner = load(owners + i) >> 4;
    const Vec far_owner = load(far_owners + i);
    const Vec root = gather(roots, owner, live);
    const Vec far_root = gather(roots, far_owner, live);
    // If both ends grew, both met the edge, and the lower one reports it.
    const Mask is_twin = test_bits(growing, owner_count, far_owner,
                                   live & overlap(load(owners + i), kWasAwake) & (far < near));
    const Mask keep = live & ~is_twin & ~(root == far_root);
    const Vec lesser = min(near, far);
    pack(lesser_name + found, keep, lesser);
    pack(greater_name + found, keep, lesser ^ near ^ far);
    pack(fill_owner + found, keep, owner);
    pack(other_owner + found, keep, far_owner);
    pack(fill_root + found, keep, root);
    pack(other_root + found, keep, far_root);
    found += count(keep);
  }
  fills.size = first + found;
}

/// By counting the lesser keys, which are distinct. `order` has room for twice as many.
SG_INLINE void sort_few(const uint32_t* keys, size_t size, uint32_t* order) {
  uint32_t* const rank = order + size;
  for (size_t i = 0; i < size; i += kLanes) {
    const Vec key = load(keys + i);
    Vec lesser = 0;
#pragma GCC unroll 4
    for (size_t j = 0; j < size; j++) lesser = lesser + ((keys[j] - key) >> 31);
    store(rank + i, lesser);
  }
  for (size_t i = 0; i < size; i++) order[rank[i]] = i;
}

/// A radix sort by three digits.
SG_INLINE void sort_many(const uint32_t* keys, size_t size, uint32_t key_bits, Column& scratch,
                         uint32_t* order) {
  const uint32_t bits = std::max(4U, (key_bits + 2) / 3);
  const uint32_t mask = (1 << bits) - 1;
  uint32_t* const low = scratch.room(3 << bits);
  uint32_t* const middle = low + mask + 1;
  uint32_t* const high = middle + mask + 1;
  std::fill_n(low, 3 << bits, 0);
  for (const uint32_t key : std::span(keys, size)) {
    low[key & mask]++;
    middle[key >> bits & mask]++;
    high[key >> 2 * bits]++;
  }
  for (uint32_t* const starts : {low, middle, high}) {
    Vec sum = 0;
    for (uint32_t i = 0; i <= mask; i += kLanes) {
      const Vec counts = load(starts + i);
      const Vec through = running_sum(counts) + sum;
      store(starts + i, through - counts);
      sum = last_lane(through);
    }
  }
  uint32_t* const spare = order + size;
  for (size_t i = 0; i < size; i++) order[low[keys[i] & mask]++] = i;
  for (const uint32_t i : std::span(order, size)) spare[middle[keys[i] >> bits & mask]++] = i;
  for (const uint32_t i : std::span(spare, size)) order[high[keys[i] >> 2 * bits]++] = i;
}

inline const uint32_t* sort_fills(State& state) {
  const uint32_t* const keys = &state.fills.lesser_name[state.fills.joined];
  const size_t size = state.fills.size - state.fills.joined;
  uint32_t* const order = state.more_words.room(2 * size);
  if (size <= 40 * kRows) {
    sort_few(keys, size, order);
  } else {
    sort_many(keys, size, std::bit_width(16 * state.positions()), state.words, order);
  }
  return order;
}

inline void join_fills(State& state) {
  const uint32_t* const order = sort_fills(state);
  Fills& fills = state.fills;
  const size_t size = fills.size - fills.joined;
  const uint32_t* const root = fills.root.data();
  const uint32_t* const other_root = fills.other_root.data();
  uint32_t* const is_branch = &fills.is_branch[fills.joined];
  uint32_t* const parent = state.owners.parent.data();
  uint32_t* const defects = state.owners.defects.data();
  uint32_t* const absorbed = state.words.room(size);
  const auto find = [&](size_t owner) SG_INLINE_LAMBDA {
    owner = parent[owner];
    while (parent[owner] != owner) [[unlikely]] owner = parent[owner] = parent[parent[owner]];
    return owner;
  };
  for (size_t i = 0; i < size; i++) {
    const size_t fill = order[i];
    const size_t a = find(root[fill]);
    const size_t b = find(other_root[fill]);
    const size_t lesser = a < b ? a : b;
    const size_t greater = a ^ b ^ lesser;
    const uint32_t moved = std::exchange(defects[greater], 0);
    defects[lesser] += moved;
    parent[greater] = lesser;
    is_branch[fill] = a ^ b;
    absorbed[i] = greater;
  }
  for (size_t i = size; i-- != 0;) {
    const size_t owner = absorbed[i];
    parent[owner] = parent[parent[owner]];
    defects[owner] = defects[parent[owner]];
  }
  fills.joined = fills.size;
}

SG_END_KERNEL
