#pragma once

// Peeling. A couple, and the nodes that were reached from a defect, count as one vertex: their owner. That
// leaves a small forest. Its chosen edges then fix those within each owner's part.

#include "decode/kernel/stencils.h"

SG_BEGIN_LANES

/// Lists the forest's leaves in `run.list`, and returns how many.
inline size_t find_leaves(Run& run) {
  constexpr uint32_t kNeverALeaf = 1 << 30;
  run.branches.reserve(run.defects + 1);
  run.list.reserve(size_t{2} * run.forest.size);
  run.spare.reserve(run.forest.size);
  const Branches branches = run.branches;
  const Fills fills = run.fills;
  const uint32_t* const owners = run.nodes.owner;
  const std::span<const uint32_t> forest(run.forest.at, run.forest.size);
  Node* const firsts = run.spare.from;
  Node* const seconds = run.spare.to;
  for (size_t i = 0; i < forest.size(); i++) {
    const uint32_t first = owners[fills.first[forest[i]]];
    const uint32_t second = owners[fills.second[forest[i]]];
    branches.degree[first / 2] = first % 2;
    branches.degree[second / 2] = second % 2;
    branches.joined[first / 2] = branches.joined[second / 2] = 0;
    firsts[i] = first / 2;
    seconds[i] = second / 2;
  }
  branches.degree[kBoundary] = kNeverALeaf;
  for (size_t i = 0; i < forest.size(); i++) {
    const Node first = firsts[i];
    const Node second = seconds[i];
    const uint64_t fill = uint64_t{forest[i]} << 32;
    branches.degree[first] += 2;
    branches.degree[second] += 2;
    branches.joined[first] ^= fill | second;
    branches.joined[second] ^= fill | first;
  }
  Node* const leaves = run.list.at;
  size_t size = 0;
  for (size_t i = 0; i < forest.size(); i++) {
    for (const Node end : {firsts[i], seconds[i]}) {
      leaves[size] = end;
      size += branches.degree[end] / 2 == 1 ? 1 : 0;
    }
  }
  return size;
}

/// Lists the numbers of the chosen fills in `run.other_list`, and returns how many.
inline size_t peel_forest(Run& run) {
  size_t size = find_leaves(run);
  run.other_list.reserve(run.forest.size);
  const Branches branches = run.branches;
  Node* const leaves = run.list.at;
  uint32_t* const chosen = run.other_list.at;
  size_t chosen_size = 0;
  for (size_t i = 0; i < size; i++) {
    // The last vertex of a tree has no edge left: it changes nothing, and points at the boundary.
    const Node leaf = leaves[i];
    const uint64_t joined = branches.joined[leaf];
    const Node stem = static_cast<Node>(joined);
    const uint32_t odd = branches.degree[leaf] == 3 ? 1 : 0;
    const uint32_t degree = (branches.degree[stem] - 2) ^ odd;
    branches.degree[stem] = degree;
    branches.joined[stem] ^= joined ^ stem ^ leaf;
    leaves[size] = stem;
    size += degree / 2 == 1 ? 1 : 0;
    chosen[chosen_size] = joined >> 32;
    chosen_size += odd;
  }
  return chosen_size;
}

/// Fills `run.chosen` with all but the couples' edges.
inline void peel(Run& run) {
  const size_t chosen_fills = peel_forest(run);
  run.chosen.size = 0;
  run.chosen.reserve(chosen_fills + run.nodes.size - run.defects);
  const Nodes nodes = run.nodes;
  const Fills fills = run.fills;
  const Chosen chosen = run.chosen;
  const EdgeId first_reported = run.round_edge(0);
  std::memset(nodes.flipped, 0, run.nodes.size);
  size_t size = 0;
  for (const uint32_t fill : std::span(run.other_list.at, chosen_fills)) {
    const Node first = fills.first[fill];
    const Node second = fills.second[fill];
    const EdgeId edge = fills.edge[fill];
    nodes.flipped[first] ^= 1;
    nodes.flipped[second] ^= 1;
    chosen.edge[size] = edge;
    chosen.node[size] = first;
    size += edge >= first_reported ? 1 : 0;
  }
  // Each node comes after its source.
  for (Node node = run.nodes.size - 1, last_defect = run.defects; node > last_defect; node--) {
    const uint8_t flipped = nodes.flipped[node];
    nodes.flipped[nodes.source[node]] ^= flipped;
    chosen.edge[size] = nodes.entry_edge[node];
    chosen.node[size] = node;
    size += flipped;
  }
  run.chosen.size = size;
}

SG_END_LANES
