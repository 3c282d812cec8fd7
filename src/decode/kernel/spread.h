#pragma once

// Edges that fill from one end alone, and the vertices that they reach.

#include <utility>

#include "decode/kernel/finding.h"
#include "decode/kernel/reading.h"

SG_BEGIN_LANES

/// Stands for the boundary among crossings.
constexpr Position kNowhere = -1;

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
  const Node* const list = run.list.at;
  for (uint32_t i = 0; i < ringing; i++) {
    reader.prefetch(nodes, list[std::min(i + reader.kAhead, ringing - 1)]);
    const Node node = list[i];
    const uint32_t state = nodes.state[node];
    const uint32_t reach = (state + tick) & kClockMask;
    const Position position = nodes.position[node];
    const Site site = nodes.site[node];
    uint32_t next = kNoWeight;
    for (uint32_t stencil = site >> kWeightBits;;) {
      const Arcs arcs = reader.read(stencil, position);
      const Mask full = arcs.present & (arcs.weight == reach);
      store(crossings.from + size, node);
      pack(crossings.to + size, full, select(arcs.step == 0, kNowhere, arcs.step + position));
      pack(crossings.edge + size, full, arcs.edge);
      size += count(full);
      next = std::min(next, arcs.next_weight(reach));
      if (!reader.advance(stencil)) break;
      run.crossings.size = size;
      run.crossings.reserve_more(size_t{ringing} * kLanes);
      crossings = run.crossings;
    }
    nodes.alarm[node] = alarm_of(state, next);
    nodes.site[node] = next == kNoWeight ? kNoEdges : site;
  }
  run.crossings.size = size;
}

/// Moves the crossings that end in the boundary to `run.fills`, and keeps those to unreached vertices. The
/// others are among the open pairs, or within a cluster.
inline void sift_crossings(Run& run) {
  run.fills.reserve_more(run.crossings.size);
  const Crossings crossings = run.crossings;
  const Fills fills = run.fills;
  const NodeMap map = run.map;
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
    const Mask unreached = inside & ~have_nodes(map, to, inside);
    const Mask boundary = live & ~inside & (open_sides | (to == kNowhere));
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
  run.reserve_lists(run.crossings.size);
  run.list.reserve(run.crossings.size);
  const Nodes nodes = run.nodes;
  const Crossings crossings = run.crossings;
  const NodeMap map = run.map;
  uint32_t* const again = run.list.at;
  size_t repeats = 0;
  const Node first = run.nodes.size;
  Node end = first;
  for (size_t i = 0, size = run.crossings.size, first_other = run.defects + 1; i < size; i++) {
    const Position to = crossings.to[i];
    if (map.has(to)) [[unlikely]] {
      again[repeats++] = i;
      continue;
    }
    map.occupy(to, end - first_other);
    nodes.position[end] = to;
    nodes.source[end] = crossings.from[i];
    nodes.entry_edge[end++] = crossings.edge[i];
  }
  for (Node node = first; node < end; node++) map.name(nodes.position[node], node);
  for (const uint32_t i : std::span(again, repeats)) {
    const Node node = map.node_at(crossings.to[i]);
    const bool is_later = crossings.edge[i] > nodes.entry_edge[node];
    nodes.source[node] ^= (nodes.source[node] ^ crossings.from[i]) & (is_later ? ~0U : 0);
    nodes.entry_edge[node] = std::max(nodes.entry_edge[node], crossings.edge[i]);
  }
  run.nodes.size = end;
}

/// Puts the nodes from `first` on in their sources' clusters.
inline void adopt_nodes(Run& run, Node first) {
  const Nodes nodes = run.nodes;
  const Node end = run.nodes.size;
  const Vec clock = -run.tick & kClockMask;
  for (Node node = first; node < end; node += kLanes) {
    const Mask live = first_lanes(end - node);
    const Vec site = gather(run.tables.sites, look_up(run, load(nodes.position + node), live).index, live);
    const Vec source = load(nodes.source + node);
    store(nodes.site + node, site);
    store(nodes.state + node, (gather(nodes.state, source, live) & ~kClockMask) | clock);
    store(nodes.owner + node, gather(nodes.owner, source, live));
    store(nodes.alarm + node, ((clock - site) & kClockMask) | kActive);
  }
  for (Node node = first; node < end; node++)
    nodes.next[node] = std::exchange(nodes.next[nodes.source[node]], node);
}

/// Opens the edges from the nodes from `first` on to earlier nodes.
template <bool kDiscounts>
void look_around(Run& run, Node first) {
  const Nodes nodes = run.nodes;
  const Node end = run.nodes.size;
  const StencilReader<kDiscounts> reader(run);
  const NeighbourFinder finder(run, -1);
  const size_t first_pair = run.open_other.all.size;
  run.open_other.all.reserve_more(size_t{end - first} * kLanes);
  Pairs pairs = run.open_other.all;
  size_t size = first_pair;
  for (Node node = first; node < end; node++) {
    reader.prefetch(nodes, std::min(node + reader.kAhead, end - 1));
    const Position position = nodes.position[node];
    uint32_t lightest = kNoWeight;
    for (uint32_t stencil = nodes.site[node] >> kWeightBits;;) {
      const Arcs arcs = reader.read(stencil, position);
      const Mask leads_on = overlap(arcs.step, ~0U) & ~(arcs.edge == nodes.entry_edge[node]);
      const Mask found = finder.find(position, position, position, arcs.step, leads_on);
      pack(pairs.first_and_weight + size, found, arcs.weight | Vec(node) << kWeightBits);
      pack(pairs.second + size, found, arcs.step + position);
      pack(pairs.edge + size, found, arcs.edge);
      size += count(found);
      if (kDiscounts) lightest = std::min(lightest, arcs.next_weight(0));
      if (!reader.advance(stencil)) break;
      run.open_other.all.size = size;
      run.open_other.all.reserve_more(size_t{end - first} * kLanes);
      pairs = run.open_other.all;
    }
    if (kDiscounts) nodes.alarm[node] = alarm_of(nodes.state[node], lightest);
  }
  // An edge to a later node becomes a loop, which the first poll drops.
  const NodeMap map = run.map;
  for (size_t i = first_pair; i < size; i += kLanes) {
    const Vec other = nodes_at<false>(map, load(pairs.second + i), first_lanes(size - i));
    store(pairs.second + i, min(other, load(pairs.first_and_weight + i) >> kWeightBits));
  }
  run.open_other.all.size = size;
}

/// Fills `run.crossings` for this tick, or returns false if no node rings.
template <bool kDiscounts>
bool find_crossings(Run& run) {
  const uint32_t ringing =
      find_bytes(run.nodes.alarm, run.nodes.size, kActive | (-run.tick & kClockMask), run.list);
  if (ringing != 0) cross_edges<kDiscounts>(run, ringing);
  return ringing != 0;
}

/// Makes fills, nodes and open pairs of `run.crossings`.
template <bool kDiscounts>
void spread(Run& run) {
  sift_crossings(run);
  const Node first = run.nodes.size;
  claim_vertices(run);
  adopt_nodes(run, first);
  look_around<kDiscounts>(run, first);
}

SG_END_LANES
