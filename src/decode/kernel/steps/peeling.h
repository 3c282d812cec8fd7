#pragma once

// Peeling works on the forest of owners, whose branches are fills. Only the fills that it takes are then
// traced through the rows.

#include "decode/kernel/steps/neighbours.h"

SG_BEGIN_KERNEL

template <bool kByDefects>
void peel(State& state) {
  const size_t fills = state.fills.size;
  const size_t owners = state.owners.size;
  const uint32_t* const one = state.fills.owner.data();
  const uint32_t* const other = state.fills.other_owner.data();
  const uint32_t* const is_branch = state.fills.is_branch.data();
  // By owner: the sum of its branches' places << 32 | kEven if it needs an even number of them | their count.
  constexpr uint64_t kEven = uint64_t{1} << 31;
  uint64_t* const branches = state.long_words.room(owners);
  const uint32_t* const defects = state.owners.defects.data();
  for (size_t i = 0; i < owners; i++) branches[i] = kByDefects ? ~defects[i] << 31 : 0;
  branches[0] = 2;  // The boundary is never a leaf.
  for (size_t i = 0; i < fills; i++) {
    const uint64_t branch = (i << 32 | 1) & -uint64_t{is_branch[i] != 0};
    branches[one[i]] += branch;
    branches[other[i]] += branch;
  }

  // Most trees are two owners, or one and the boundary.
  uint32_t* const leaves = state.words.room(2 * owners);
  uint32_t* const taken = state.taken.room(owners);
  size_t leaf_count = 0;
  size_t taken_count = 0;
  const auto* const counts = reinterpret_cast<const uint8_t*>(branches);
  for (size_t i = 0; i < fills; i += kLanes) {
    const Mask live = first_lanes(fills - i) & overlap(load(is_branch + i), ~0U);
    const Vec a = load(one + i);
    const Vec b = load(other + i);
    const Vec of_a = gather_words(counts, a << 3, live);
    const Mask a_is_leaf = (of_a << 1) == 2;
    const Mask b_is_leaf = (gather_words(counts, b << 3, live) << 1) == 2;
    const Mask is_whole_tree = a_is_leaf & (b_is_leaf | (b == 0));
    const Mask is_taken = kByDefects ? is_whole_tree & (of_a == 1) : is_whole_tree;
    pack(taken + taken_count, is_taken, iota() + i);
    taken_count += count(is_taken);
    const Mask has_leaf = (a_is_leaf | b_is_leaf) & ~is_whole_tree;
    pack(leaves + leaf_count, has_leaf, select(a_is_leaf, a, b));
    leaf_count += count(has_leaf);
  }

  for (size_t i = 0; i < leaf_count; i++) {
    const uint32_t leaf = leaves[i];
    const uint64_t its = branches[leaf];
    const uint64_t is_attached = its & 1;  // A tree's last owner has no branch left.
    const uint64_t fill = its >> 32;
    const uint64_t is_odd = is_attached & ~(its >> 31);
    const uint32_t next = (one[fill] ^ other[fill] ^ leaf) & -is_attached;
    const uint64_t rest = branches[next] = (branches[next] - (its & ~kEven)) ^ is_odd << 31;
    leaves[leaf_count] = next;
    leaf_count += (rest & (kEven - 1)) < 2 ? 1 : 0;
    taken[taken_count] = fill;
    taken_count += is_odd;
  }
  state.taken_count = taken_count;
}

template <bool kUniform>
SG_INLINE void trace_by_labels(State& state, const auto* labels) {
  PartState& part = *state.part;
  size_t toggle_count = part.toggle_count;
  uint32_t* toggles = part.toggles.room(toggle_count + state.taken_count);
  uint32_t* const walkers = state.words.room(2 * state.taken_count);
  size_t walks = 0;

  const uint32_t* const lesser_names = state.fills.lesser_name.data();
  const uint32_t* const greater_names = state.fills.greater_name.data();
  for (const uint32_t fill : std::span(state.taken.data(), state.taken_count)) {
    const uint32_t lesser = lesser_names[fill];
    const uint32_t greater = greater_names[fill];
    toggles[toggle_count] = lesser;
    toggle_count += labels[lesser / 16] != 0 ? 1 : 0;
    walkers[walks++] = lesser / 16;
    walkers[walks] = greater / 16;
    walks += lesser != greater ? 1 : 0;
  }

  // All paths take a step at a time.
  const Crosser<kUniform> cross(state);
  for (size_t kept = 0; walks != 0; walks = std::exchange(kept, 0)) {
    toggles = part.toggles.room(toggle_count + walks);
    for (size_t i = 0; !kUniform && state.tables->has_hubs && i < walks; i++) {
      const uint32_t label = labels[walkers[i]];
      if (label != 0 && label % 16 == kBoundaryLane) walkers[i] = state.entrances[walkers[i]];
    }
    for (size_t i = 0; i < walks; i += kLanes) {
      const Vec position = load(walkers + i);
      const Vec near = position << 4 | (gather_labels(labels, position, first_lanes(walks - i)) & 15);
      const Mask goes_on = overlap(near, 14);
      const Vec far = cross(near, goes_on);
      pack(toggles + toggle_count, goes_on, min(near, far));
      pack(walkers + kept, goes_on, far >> 4);
      toggle_count += count(goes_on);
      kept += count(goes_on);
    }
  }
  part.toggle_count = toggle_count;
  part.plane = nullptr;
}

template <bool kUniform>
void trace_paths(State& state) {
  with_labels(state, [&](const auto* labels) SG_INLINE_LAMBDA { trace_by_labels<kUniform>(state, labels); });
}

SG_END_KERNEL
