#pragma once

// Lowering weights for the second pass of the `correlated` rule.

#include "decode/kernel/reading.h"

SG_BEGIN_LANES

/// Appends to `run.lowered` the partners of `run.chosen`, even those just outside the slab.
inline void list_partners(Run& run) {
  const Tables& tables = run.tables;
  const size_t edges = run.chosen.size;
  const EdgeId* const chosen = run.chosen.edge;
  run.list.reserve(edges);
  run.other_list.reserve(edges);
  uint32_t* const starts = run.list.at;
  uint32_t* const ends = run.other_list.at;
  for (size_t i = 0; i < edges; i += kLanes) {
    const Mask live = first_lanes(edges - i);
    const Vec id = load(chosen + i);
    const Vec group = gather(tables.partner_groups, look_up(run, id >> kPlaceEdgeBits, live).index, live);
    const Vec list = group + (id & (kPlaceEdges - 1));
    store(starts + i, gather(tables.partner_starts, list, live));
    store(ends + i, gather(tables.partner_starts + 1, list, live));
  }
  size_t total = 0;
  for (size_t i = 0; i < edges; i++) total += ends[i] - starts[i];
  run.lowered.reserve_more(total);

  const Lowered lowered = run.lowered;
  const uint32_t* const steps = tables.partner_steps;
  const uint32_t* const discounts = tables.partner_discounts;
  size_t size = run.lowered.size;
  for (size_t i = 0; i < edges; i++) {
    const size_t start = starts[i];
    const size_t partners = ends[i] - start;
    size_t done = 0;
    do {
      store(lowered.edge + size + done, load(steps + start + done) + chosen[i]);
      store(lowered.discount + size + done, load(discounts + start + done));
    } while ((done += kLanes) < partners);
    size += partners;
  }
  run.lowered.size = size;
}

/// Fills `run.applied` with those of `run.lowered` that are in the slab and in `part`.
inline void select_lowered(Run& run, GraphPart part) {
  run.applied.reserve(run.lowered.size);
  const Lowered all = run.lowered;
  const Lowered applied = run.applied;
  const Vec first = run.round_edge(0);
  const Vec end = run.round_edge(run.slab.rounds());
  const Vec tested = part == GraphPart::kBoth ? 0 : kInSecondPart;
  const Vec expected = part == GraphPart::kSecond ? kInSecondPart : 0;
  size_t size = 0;
  for (size_t i = 0, listed = run.lowered.size; i < listed; i += kLanes) {
    const Vec edge = load(all.edge + i);
    const Vec discount = load(all.discount + i);
    const Mask wanted =
        first_lanes(listed - i) & ~(edge < first) & (edge < end) & ((discount & tested) == expected);
    pack(applied.edge + size, wanted, edge);
    pack(applied.discount + size, wanted, discount & kWeightMask);
    size += count(wanted);
  }
  run.applied.size = size;
}

/// Enters `run.applied` in `run.discounts`.
inline void apply_discounts(Run& run) {
  const Lowered applied = run.applied;
  uint8_t* const discounts = run.discounts;
  for (size_t i = 0, size = run.applied.size; i < size; i++) {
    applied.prefetch(discounts, i);
    uint8_t& discount = discounts[applied.edge[i]];
    discount = std::max<uint8_t>(discount, applied.discount[i]);
  }
}

/// Brings each defect's lightest weight up to date with the discounts.
inline void discount_defects(Run& run) {
  const Nodes nodes = run.nodes;
  const StencilReader<true> reader(run);
  for (Node node = 1, last = run.defects; node <= last; node++) {
    reader.prefetch(nodes, std::min(node + reader.kAhead, last));
    uint32_t lightest = kNoWeight;
    uint32_t stencil = nodes.site[node] >> kWeightBits;
    do {
      lightest = std::min(lightest, reader.read(stencil, nodes.position[node]).next_weight(0));
    } while (reader.advance(stencil));
    nodes.site[node] = (nodes.site[node] & ~kWeightMask) | lightest;
  }
}

inline void discount_direct_pairs(Run& run) {
  const Pairs pairs = run.direct;
  const uint8_t* const discounts = run.discounts;
  for (uint32_t i = 0, size = run.direct.size; i < size; i += kLanes) {
    const Vec first = load(pairs.first_and_weight + i);
    const Vec weight =
        discounted(first & kWeightMask, gather(discounts, load(pairs.edge + i), first_lanes(size - i)));
    store(pairs.first_and_weight + i, (first & ~kWeightMask) | weight);
  }
}

SG_END_LANES
