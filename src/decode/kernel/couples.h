#pragma once

// Most defects never need a tick. Two form a *couple* if the edge between them is, for each, its first to
// another defect in the rule's order, and fills before any edge could from that end alone. They start merged,
// at rest, and with the reach that they will have then. Until that tick the true reach is the tick, and
// if something touches them sooner, `uncouple` takes the guess back.

#include "decode/kernel/reading.h"

SG_BEGIN_LANES

/// A defect's choice of partner is (weight - 1) << kChoiceShift | partner. The least is first in order.
constexpr uint32_t kChoiceShift = 26;
constexpr uint32_t kPartnerMask = (1 << kChoiceShift) - 1;
static_assert(kMaxNodes <= kPartnerMask && uint64_t{kMaxWeight} << kChoiceShift <= UINT32_MAX);

inline void choose_partners(Run& run, uint32_t* choice) {
  const Site* const sites = run.nodes.site;
  const uint32_t last_tick = std::min<uint32_t>(run.limits.max_ticks, kMaxWeight / 2);
  for (Node node = 1, last = run.defects; node <= last; node += kLanes) {
    // No partner, and ahead of every edge that would fill too late.
    store(choice + node, min((load(sites + node) & kWeightMask) - 1, last_tick) << (kChoiceShift + 1));
  }
  const Pairs pairs = run.direct;
  uint64_t weights = 0;
  for (uint32_t i = 0, size = run.direct.size; i < size; i++) {
    const uint32_t first_and_weight = pairs.first_and_weight[i];
    const Node first = first_and_weight >> kWeightBits;
    const Node second = pairs.second[i];
    const uint32_t rank = (first_and_weight - 1) << kChoiceShift;
    choice[first] = std::min(choice[first], rank | second);
    choice[second] = std::min(choice[second], rank | first);
    weights |= uint64_t{1} << (first_and_weight & kWeightMask);
  }
  run.direct_weights = weights;
}

/// Gives each defect its first cluster: a couple, or itself.
inline void form_couples(Run& run) {
  run.list.reserve(run.nodes.size);
  uint32_t* const choices = run.list.at;
  choose_partners(run, choices);

  const Nodes nodes = run.nodes;
  uint32_t coupled_defects = 0;
  for (Node first = 1, end = run.nodes.size; first < end; first += kLanes) {
    const Vec node = iota() + first;
    const Vec choice = load(choices + first);
    const Vec partner = choice & kPartnerMask;
    const Mask chose = first_lanes(end - first) & overlap(choice, kPartnerMask);
    const Mask coupled = (gather(choices, partner, chose) & kPartnerMask) == node;
    const Vec next = select(coupled, partner, node);
    const Vec root = min(node, next);
    const Vec reach = (choice >> (kChoiceShift + 1)) + 1;
    const Vec lightest = load(nodes.site + first) & kWeightMask;
    const Vec activity_and_clock = select(coupled, reach, kActive);
    store(nodes.next + first, next);
    store(nodes.link + first, select(coupled, root | kResting, root));
    store(nodes.state + first, root << kRootShift | activity_and_clock);
    store(nodes.owner + first, root << 1 | select(coupled, 0, 1));
    store(nodes.alarm + first, (activity_and_clock + kCarry - lightest) & ~kCarry);
    coupled_defects += count(coupled);
  }
  run.active_clusters = run.defects - coupled_defects;
  nodes.state[kBoundary] = nodes.link[kBoundary] = nodes.owner[kBoundary] = nodes.next[kBoundary] = 0;
  nodes.alarm[kBoundary] = 0;

  const DirectPairs pairs = run.direct;
  for (uint32_t i = 0, size = run.direct.size; i < size; i += kLanes) {
    const Vec first = load(pairs.first_and_weight + i);
    const Mask coupled =
        gather(nodes.next, first >> kWeightBits, first_lanes(size - i)) == load(pairs.second + i);
    store(pairs.waiting + i, select(coupled, DirectPairs::kCoupled, first & kWeightMask));
  }
}

/// After peeling: chooses each couple's edge, unless the other chosen edges already flip its upper end.
inline void choose_couples(Run& run) {
  run.chosen.reserve_more(run.defects / 2);
  const DirectPairs pairs = run.direct;
  const Chosen chosen = run.chosen;
  const uint8_t* const flipped = run.nodes.flipped;
  uint32_t size = run.chosen.size;
  for (uint32_t i = 0, end = run.direct.size; i < end; i += kLanes) {
    const Vec second = load(pairs.second + i);
    const Mask coupled = first_lanes(end - i) & (load(pairs.waiting + i) == DirectPairs::kCoupled);
    const Mask wanted = coupled & (gather(flipped, second, coupled) == 0);
    pack(chosen.edge + size, wanted, load(pairs.edge + i));
    pack(chosen.node + size, wanted, second);
    size += count(wanted);
  }
  run.chosen.size = size;
}

SG_END_LANES
