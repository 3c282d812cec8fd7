#pragma once

// Merging the clusters that a tick's fills join.

#include <utility>

#include "decode/kernel/stencils.h"

SG_BEGIN_LANES

/// Parts a couple that is touched before its own edge fills. Its edge becomes a pair like any other.
inline void uncouple(Run& run, Node node) {
  const Nodes nodes = run.nodes;
  const Node first = std::min(node, nodes.next[node]);
  const Node second = std::max(node, nodes.next[node]);
  for (const Node defect : {first, second}) {
    nodes.state[defect] = nodes.link[defect] = defect << kRootShift | kActive;
    nodes.alarm[defect] = kActive | (nodes.stencil[defect] & kWeightMask);
    nodes.owner[defect] = defect << 1 | 1;
    nodes.next[defect] = defect;
  }
  run.active_clusters += 2;
  const DirectPairs pairs = run.direct;
  const auto is_before = [first](uint32_t word) { return word >> kWeightBits < first; };
  size_t pair =
      std::partition_point(pairs.first_and_weight, pairs.first_and_weight + run.direct.size, is_before) -
      pairs.first_and_weight;
  while (pairs.second[pair] != second) pair++;
  pairs.waiting[pair] = pairs.first_and_weight[pair] & kWeightMask;
}

/// Checks the fills from `first` on. Those between two defects never touch a couple too soon.
inline void uncouple_touched(Run& run, uint32_t first) {
  if (run.tick >= kMaxWeight / 2) return;
  for (uint32_t i = first; i < run.fills.size; i++) {
    // The first end is no defect, or has rung.
    const Node node = run.fills.second[i];
    const uint32_t activity_and_clock = run.nodes.state[node] & (kActive | kClockMask);
    if (activity_and_clock - run.tick - 1 < kMaxWeight / 2) [[unlikely]] {
      uncouple(run, node);
    }
  }
}

/// Follows links to the root's own.
SG_INLINE uint32_t root_link(const uint32_t* links, Node node) {
  uint32_t link = links[links[node] >> kRootShift];
  while (links[link >> kRootShift] != link) [[unlikely]] {
      link = links[links[link >> kRootShift] >> kRootShift];
    }
  return link;
}

/// Joins the clusters at the ends of the fills from `first` on. Lists in `run.list` each merge's surviving
/// root and then the other, and returns how many merges there were.
inline uint32_t join_clusters(Run& run, uint32_t first) {
  const uint32_t end = run.fills.size;
  run.forest.reserve_more(end - first);
  run.list.reserve(size_t{2} * (end - first));
  const Fills fills = run.fills;
  const uint32_t* const states = run.nodes.state;
  uint32_t* const links = run.nodes.link;
  uint32_t* const forest = run.forest.at + run.forest.size;
  Node* const roots = run.list.at;
  uint32_t merges = 0;
  uint32_t stopped = 0;
  for (uint32_t i = first; i < end; i++) {
    const uint32_t a = root_link(links, states[fills.first[i]] >> kRootShift);
    const uint32_t b = root_link(links, states[fills.second[i]] >> kRootShift);
    if (a == b) continue;
    const uint32_t low = std::min(a, b);
    const uint32_t high = std::max(a, b);
    const uint32_t link = low == kBoundary ? 0 : low ^ (high & kActive);
    links[low >> kRootShift] = links[high >> kRootShift] = link;
    stopped += ((low & kActive) + (high & kActive) - (link & kActive)) / kActive;
    roots[2 * merges] = low >> kRootShift;
    roots[2 * merges + 1] = high >> kRootShift;
    forest[merges++] = i;
  }
  run.forest.size += merges;
  run.active_clusters -= stopped;
  return merges;
}

/// Brings the state of the merged clusters' nodes up to date, and joins their rings.
inline void relabel(Run& run, uint32_t merges) {
  const Nodes nodes = run.nodes;
  const Node* const roots = run.list.at;
  run.other_list.reserve(run.nodes.size);
  Node* const queue = run.other_list.at;
  size_t size = 0;
  // Later merges first, so that each surviving root's link is final before it is copied.
  for (size_t i = merges; i-- != 0;) {
    const Node survivor = roots[2 * i];
    const Node absorbed = roots[2 * i + 1];
    nodes.link[absorbed] = nodes.link[survivor];
    queue[size++] = absorbed;
  }
  // A root that survives them all needs a visit only if it started or stopped. Its alarm marks it as queued.
  for (size_t i = 0; i < merges; i++) {
    const Node survivor = roots[2 * i];
    const uint32_t changed = (nodes.link[survivor] ^ nodes.state[survivor]) & ~kClockMask;
    const bool wanted = (changed & (~kActive | (nodes.alarm[survivor] ^ nodes.link[survivor]))) == kActive;
    queue[size] = survivor;
    size += wanted ? 1 : 0;
    nodes.alarm[survivor] ^= wanted ? kActive : 0;
  }

  // All rings are walked at once through one queue, so that no branch depends on a ring's length.
  const uint32_t tick = run.tick;
  for (size_t i = 0; i < size; i++) {
    const Node node = queue[i];
    const uint32_t state = nodes.state[node];
    const Node root = state >> kRootShift;
    const Node next = nodes.next[node];
    queue[size] = next;
    size += next != root ? 1 : 0;
    const uint32_t link = nodes.link[root];
    const uint32_t shift = (((state & kActive) - (link & kActive)) * tick) >> kWeightBits;
    const uint32_t alarm = nodes.alarm[node];
    nodes.state[node] = link | ((state + shift) & kClockMask);
    nodes.alarm[node] = (alarm & kSpent) | (link & kActive) | ((alarm - shift) & kClockMask);
  }
  for (size_t i = 0; i < merges; i++) std::swap(nodes.next[roots[2 * i]], nodes.next[roots[2 * i + 1]]);
}

SG_END_LANES
