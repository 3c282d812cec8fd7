#pragma once

// Before the first tick: the defects become nodes, and the edges between them are listed.

#include "decode/kernel/stencils.h"

SG_BEGIN_LANES

inline void place_defects(Run& run, RoundsView defects) {
  const Nodes nodes = run.nodes;
  const auto* const sites = reinterpret_cast<const uint32_t*>(run.tables.sites);
  Node first = 1;
  for (uint32_t round = 0; round < defects.rounds(); round++) {
    const std::span<const DetectorIndex> detectors = defects[round];
    if (detectors.empty()) continue;
    const uint32_t* const round_sites = sites + size_t{2} * run.first_site(round);
    const Vec position = run.round_position(round);
    const Vec edge = run.round_edge(round);
    for (uint32_t i = 0; i < detectors.size(); i += kLanes) {
      const Mask live = first_lanes(detectors.size() - i);
      const Vec detector = load(detectors.data() + i, live);
      store(nodes.position + first + i, position + detector);
      store(nodes.stencil + first + i, gather(round_sites, detector << 1, live));
      store(nodes.first_edge + first + i, edge + gather(round_sites + 1, detector << 1, live));
    }
    first += detectors.size();
  }
}

/// Brings each defect's lightest weight up to date with the discounts.
inline void discount_defects(Run& run) {
  const Nodes nodes = run.nodes;
  const StencilReader<true> reader(run);
  for (Node node = 1, last = run.defects; node <= last; node++) {
    uint32_t lightest = kNoWeight;
    uint32_t stencil = nodes.stencil[node] >> kWeightBits;
    do {
      lightest = std::min(lightest, reader.read(stencil, nodes.first_edge[node]).next_weight(0));
    } while (reader.advance(stencil));
    nodes.stencil[node] = (nodes.stencil[node] & ~kWeightMask) | lightest;
  }
}

/// Half stencils, of the edges from defects to higher detectors.
struct ForwardStencils {
  const Position* position;
  const uint32_t* stencil;  ///< As in `Nodes`.
  const EdgeId* first_edge;
};

/// Appends to `run.direct` the edges of entries `begin` up to `end` that lead to defects. It names the entry
/// in place of the lower end.
inline void look_forward(Run& run, const ForwardStencils from, uint32_t begin, uint32_t end) {
  run.direct.reserve_more(size_t{Stencil::kHalf} * (end - begin));
  const Pairs pairs = run.direct;
  const Stencil* const stencils = run.tables.stencils;
  const uint32_t* const cells = run.cells.at;
  const Vec cell_base = run.cell_base;
  const Vec lane = iota() & (Stencil::kHalf - 1);
  Vec entry = ((iota() >> 3) + begin) << kWeightBits;
  uint32_t size = run.direct.size;
  for (uint32_t i = begin; i < end; i += 2, entry = entry + (2 << kWeightBits)) {
    const bool both = i + 1 < end;
    const Vec steps =
        load_halves(stencils[from.stencil[i] >> kWeightBits].steps,
                    both ? stencils[from.stencil[i + 1] >> kWeightBits].steps : Stencil{}.steps);
    const Vec position = spread_two(from.position + i) + (steps >> kWeightBits);
    const Vec cell = gather(cells, position, Vec(kWeightMask) < steps);
    const Mask found = cell_base < cell;
    pack(pairs.first_and_weight + size, found, entry | (steps & kWeightMask));
    pack(pairs.second + size, found, cell - cell_base);
    pack(pairs.edge + size, found, spread_two(from.first_edge + i) + lane);
    size += count(found);
  }
  run.direct.size = size;
}

/// `look_forward` from defects `begin` up to `end`, which may have several stencils each.
inline void look_forward_widely(Run& run, Node begin, Node end) {
  const Nodes nodes = run.nodes;
  const size_t most = size_t{end - begin} * run.tables.widest;
  run.spare.reserve(most);
  run.list.reserve(most);
  const Crossings entries = run.spare;
  uint32_t size = 0;
  for (Node node = begin; node < end; node++) {
    uint32_t stencil = nodes.stencil[node] >> kWeightBits;
    EdgeId edge = nodes.first_edge[node];
    do {
      entries.from[size] = node;
      entries.to[size] = nodes.position[node];
      entries.edge[size] = edge;
      run.list.at[size++] = stencil << kWeightBits;
      edge += Stencil::kHalf;
    } while (run.tables.continues[stencil++] != 0);
  }
  const uint32_t first_pair = run.direct.size;
  look_forward(run, {entries.to, run.list.at, entries.edge}, 0, size);
  for (uint32_t& first : std::span(run.direct.first_and_weight, run.direct.size).subspan(first_pair)) {
    first = entries.from[first >> kWeightBits] << kWeightBits | (first & kWeightMask);
  }
}

/// Marks the defects' cells, and fills `run.direct`. It goes backwards and forwards in blocks, so that the
/// cells are read while they are in the cache.
inline void find_direct_pairs(Run& run) {
  constexpr uint32_t kBlock = 256;
  const Nodes nodes = run.nodes;
  uint32_t* const cells = run.cells.at;
  const uint32_t cell_base = run.cell_base;
  const Node end = run.defects + 1;
  Node marked = 1;
  for (Node begin = 1; begin < end; begin += kBlock) {
    const Node block_end = std::min(begin + kBlock, end);
    const Position horizon = nodes.position[block_end - 1] + 2 * run.tables.stride;
    for (; marked < end && nodes.position[marked] < horizon; marked++) {
      cells[nodes.position[marked]] = cell_base + marked;
    }
    if (run.tables.widest == 1) {
      look_forward(run, {nodes.position, nodes.stencil, nodes.first_edge}, begin, block_end);
    } else {
      look_forward_widely(run, begin, block_end);
    }
  }
}

inline void discount_direct_pairs(Run& run) {
  const Pairs pairs = run.direct;
  const uint8_t* const discounts = run.discounts.at;
  for (uint32_t i = 0, size = run.direct.size; i < size; i += kLanes) {
    const Vec first = load(pairs.first_and_weight + i);
    const Vec weight =
        discounted(first & kWeightMask, discounts, load(pairs.edge + i), first_lanes(size - i));
    store(pairs.first_and_weight + i, (first & ~kWeightMask) | weight);
  }
}

SG_END_LANES
