#pragma once

// Edges that fill from one end alone, and the vertices that they reach.

#include <utility>

#include "decode/kernel/stencils.h"

SG_BEGIN_LANES

SG_INLINE uint32_t alarm_for(uint32_t weight, uint32_t reach, uint32_t tick) {
  return (weight == kNoWeight ? kSpent : 0) | kActive | ((tick + weight - reach) & kClockMask);
}

/// Fills `run.crossings` from the `ringing` nodes in `run.list`, and sets their next alarms.
template <bool kDiscounts>
void cross_edges(Run& run, uint32_t ringing) {
  const Nodes nodes = run.nodes;
  const StencilReader<kDiscounts> reader(run);
  const uint32_t tick = run.tick;
  run.crossings.size = 0;
  run.crossings.reserve(size_t{ringing} * kLanes);
  Crossings crossings = run.crossings;
  uint32_t size = 0;
  for (const Node node : std::span(run.list.at, ringing)) {
    const uint32_t reach = (nodes.state[node] + tick) & kClockMask;
    uint32_t next = kNoWeight;
    for (uint32_t stencil = nodes.stencil[node] >> kWeightBits;;) {
      const Arcs arcs = reader.read(stencil, nodes.first_edge[node]);
      const Mask full = arcs.weight == reach;
      store(crossings.from + size, node);
      pack(crossings.to + size, full, select(arcs.step == 0, 0, arcs.step + nodes.position[node]));
      pack(crossings.edge + size, full, arcs.edge);
      size += count(full);
      next = std::min(next, arcs.next_weight(reach));
      if (!reader.advance(stencil)) break;
      run.crossings.size = size;
      run.crossings.reserve_more(size_t{ringing} * kLanes);
      crossings = run.crossings;
    }
    nodes.alarm[node] = alarm_for(next, reach, tick);
  }
  run.crossings.size = size;
}

/// Moves the crossings that end in the boundary to `run.fills`, and keeps those to unreached vertices. The
/// others are among the open pairs, or within a cluster.
inline void sift_crossings(Run& run) {
  run.fills.reserve_more(run.crossings.size);
  const Crossings crossings = run.crossings;
  const Fills fills = run.fills;
  const uint32_t* const cells = run.cells.at;
  const Vec cell_base = run.cell_base;
  const Vec first = run.round_position(0);
  const Vec end = run.round_position(run.slab.rounds());
  const Mask open_sides = first_lanes(run.slab.sides == Sides::kOpen ? kLanes : 0);
  uint32_t kept = 0;
  uint32_t filled = run.fills.size;
  for (uint32_t i = 0, size = run.crossings.size; i < size; i += kLanes) {
    const Mask live = first_lanes(size - i);
    const Vec from = load(crossings.from + i);
    const Vec to = load(crossings.to + i);
    const Vec edge = load(crossings.edge + i);
    const Mask inside = live & ~(to < first) & (to < end);
    const Mask unreached = inside & ~(cell_base < gather(cells, to, inside));
    const Mask boundary = live & ~inside & (open_sides | (to == 0));
    pack(crossings.from + kept, unreached, from);
    pack(crossings.to + kept, unreached, to);
    pack(crossings.edge + kept, unreached, edge);
    kept += count(unreached);
    pack(fills.first + filled, boundary, from);
    store(fills.second + filled, kBoundary);
    pack(fills.edge + filled, boundary, edge);
    filled += count(boundary);
  }
  run.crossings.size = kept;
  run.fills.size = filled;
}

/// Makes a node of each vertex that the crossings reach. The edge from the highest neighbour is the last in
/// edge order.
inline void claim_vertices(Run& run) {
  run.reserve_nodes(run.crossings.size);
  const Nodes nodes = run.nodes;
  const Crossings crossings = run.crossings;
  uint32_t* const cells = run.cells.at;
  const uint32_t cell_base = run.cell_base;
  Node end = run.nodes.size;
  for (uint32_t i = 0, size = run.crossings.size; i < size; i++) {
    const Position to = crossings.to[i];
    const Node node = std::min(cells[to] - cell_base - 1, end - 1) + 1;
    if (node != end && crossings.edge[i] < nodes.entry_edge[node]) continue;
    end += node == end ? 1 : 0;
    cells[to] = cell_base + node;
    nodes.position[node] = to;
    nodes.source[node] = crossings.from[i];
    nodes.entry_edge[node] = crossings.edge[i];
  }
  run.nodes.size = end;
}

/// Puts the nodes from `first` on in their sources' clusters, and opens their edges to earlier nodes.
template <bool kDiscounts>
void settle_new_nodes(Run& run, Node first) {
  const Nodes nodes = run.nodes;
  const Node end = run.nodes.size;
  const StencilReader<kDiscounts> reader(run);
  const uint32_t* const cells = run.cells.at;
  const uint32_t cell_base = run.cell_base;
  const uint32_t tick = run.tick;
  run.open_other.reserve_more(size_t{end - first} * kLanes);
  Pairs pairs = run.open_other;
  uint32_t size = run.open_other.size;
  for (Node node = first; node < end; node++) {
    const Position position = nodes.position[node];
    const Node source = nodes.source[node];
    uint32_t round = run.round_of(nodes.entry_edge[node]);
    round += position >= run.round_position(round + 1) ? 1 : 0;
    const Site site = run.tables.sites[run.first_site(round) + (position - run.round_position(round))];
    const EdgeId first_edge = run.round_edge(round) + site.first_edge;
    nodes.stencil[node] = site.stencil_and_lightest;
    nodes.first_edge[node] = first_edge;
    nodes.state[node] = (nodes.state[source] & ~kClockMask) | (-tick & kClockMask);
    nodes.owner[node] = nodes.owner[source];
    nodes.next[node] = std::exchange(nodes.next[source], node);

    uint32_t lightest = site.stencil_and_lightest & kWeightMask;
    for (uint32_t stencil = site.stencil_and_lightest >> kWeightBits;;) {
      const Arcs arcs = reader.read(stencil, first_edge);
      const Vec other = gather(cells, arcs.step + position, arcs.present) - cell_base;
      const Mask earlier = (Vec(0) < other) & (other < node) & ~(other == source);
      pack(pairs.first_and_weight + size, earlier, arcs.weight | node << kWeightBits);
      pack(pairs.second + size, earlier, other);
      pack(pairs.edge + size, earlier, arcs.edge);
      size += count(earlier);
      if (kDiscounts) lightest = std::min(lightest, arcs.next_weight(0));
      if (!reader.advance(stencil)) break;
      run.open_other.size = size;
      run.open_other.reserve_more(size_t{end - first} * kLanes);
      pairs = run.open_other;
    }
    nodes.alarm[node] = alarm_for(lightest, 0, tick);
  }
  run.open_other.size = size;
}

/// Returns whether any node's alarm rang.
template <bool kDiscounts>
bool spread(Run& run) {
  const uint32_t ringing =
      find_bytes(run.nodes.alarm, run.nodes.size, kActive | (run.tick & kClockMask), run.list);
  if (ringing == 0) return false;
  cross_edges<kDiscounts>(run, ringing);
  sift_crossings(run);
  const Node first = run.nodes.size;
  claim_vertices(run);
  settle_new_nodes<kDiscounts>(run, first);
  return true;
}

SG_END_LANES
