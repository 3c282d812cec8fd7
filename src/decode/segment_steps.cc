#include "decode/segment_steps.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace seamgrid {
namespace {

/// Sorts the items from `first` on, and drops those that occur an even number of times.
void sort_and_cancel(std::vector<uint32_t>& items, size_t first) {
  std::sort(items.begin() + first, items.end());
  size_t size = first;
  for (size_t i = first; i < items.size(); i++) {
    if (size > first && items[size - 1] == items[i]) {
      size--;
    } else {
      items[size++] = items[i];
    }
  }
  items.resize(size);
}

/// Appends a round's defects, toggled by edges of the round before and of its own.
void append_toggled(const Model& model, Round shot_length, Round round,
                    std::span<const DetectorIndex> defects, std::span<const EdgeIndex> before,
                    std::span<const EdgeIndex> own, RoundLists& out) {
  out.items.insert(out.items.end(), defects.begin(), defects.end());
  for (const EdgeIndex e : before) {
    const Edge& edge = model.kind(round - 1, shot_length).edges[e];
    if (edge.far == Far::kNextRound) out.items.push_back(edge.to);
  }
  const RoundKind& kind = model.kind(round, shot_length);
  for (const EdgeIndex e : own) {
    out.items.push_back(kind.edges[e].from);
    if (kind.edges[e].far == Far::kSameRound) out.items.push_back(kind.edges[e].to);
  }
  sort_and_cancel(out.items, out.starts.back());
  out.end_round();
}

/// Sorts `edges` by index alone, a few bits at a time from the lowest. All are below 2 to the `bits`.
void sort_by_index(std::vector<SlabEdge>& edges, uint32_t bits) {
  constexpr uint32_t kMostDigitBits = 12;
  constexpr size_t kFewEdges = 12;
  if (edges.size() <= kFewEdges) return static_cast<void>(std::ranges::sort(edges, {}, &SlabEdge::edge));
  thread_local std::vector<SlabEdge> sorted;
  sorted.resize(edges.size());
  // More digit values than edges would cost more than another pass.
  const uint32_t widest = std::clamp<uint32_t>(std::bit_width(edges.size()), 6, kMostDigitBits);
  uint32_t places[1 << kMostDigitBits];
  for (uint32_t shift = 0, passes = (bits + widest - 1) / widest; passes != 0; passes--) {
    const uint32_t digit_bits = (bits - shift) / passes;
    const uint32_t mask = (1U << digit_bits) - 1;
    std::fill_n(places, mask + 1, 0);
    for (const SlabEdge edge : edges) places[edge.edge >> shift & mask]++;
    std::exclusive_scan(places, places + mask + 1, places, 0U);
    SlabEdge* const to = sorted.data();
    for (const SlabEdge edge : edges) to[places[edge.edge >> shift & mask]++] = edge;
    edges.swap(sorted);
    shift += digit_bits;
  }
}

/// Replaces `lists`. The edges are in `rounds` rounds, and are left in another order.
void sort_into_rounds(std::vector<SlabEdge>& edges, size_t rounds, RoundLists& lists) {
  EdgeIndex all_bits = 0;
  for (const SlabEdge edge : edges) all_bits |= edge.edge;
  sort_by_index(edges, std::bit_width(all_bits));
  lists.starts.assign(rounds + 1, 0);
  lists.items.resize(edges.size());
  uint32_t* const ends = lists.starts.data() + 1;
  uint32_t* const items = lists.items.data();
  for (const SlabEdge edge : edges) ends[edge.round]++;
  std::exclusive_scan(ends, ends + rounds, ends, 0U);
  for (const SlabEdge edge : edges) items[ends[edge.round]++] = edge.edge;
}

}  // namespace

bool has_likely_edges(const Model& model) {
  return std::ranges::any_of(model.kinds(), [](const RoundKind& kind) { return !kind.likely_edges.empty(); });
}

bool fits_model(const Model& model, const Slab& slab, RoundsView defects) {
  if (defects.rounds() != slab.rounds()) return false;
  for (size_t r = 0; r < defects.rounds(); r++) {
    if (!defects[r].empty() && defects[r].back() >= model.kind(slab.begin + r, slab.shot_length).detectors) {
      return false;
    }
  }
  return true;
}

RoundsView assume_likely_edges(const Model& model, const Slab& slab, RoundsView defects,
                               RoundLists& scratch) {
  if (!has_likely_edges(model)) return defects;
  const auto likely = [&](Round round) { return model.kind(round, slab.shot_length).likely_edges; };
  scratch.clear();
  for (Round round = slab.begin; round < slab.end; round++) {
    append_toggled(model, slab.shot_length, round, defects[round - slab.begin],
                   round == 0 ? std::span<const EdgeIndex>() : likely(round - 1), likely(round), scratch);
  }
  return scratch;
}

void keep_core(const Model& model, const Segment& segment, std::span<const SlabEdge> window_edges,
               RoundLists& kept) {
  thread_local std::vector<SlabEdge> edges;
  const auto kind = [&](size_t r) -> const RoundKind& {
    return model.kind(segment.begin + r, segment.window.shot_length);
  };
  const uint32_t rounds = segment.end - segment.begin;
  const uint32_t skipped = segment.begin - segment.window.begin;
  const uint32_t junction = segment.has_junction() ? 0 : segment.window.rounds();  // Or no edge's round.
  edges.resize(window_edges.size());
  SlabEdge* end = edges.data();
  for (const SlabEdge edge : window_edges) {
    const uint32_t r = edge.round - skipped;  // Wraps in the buffer before.
    if (r == junction && (r + 1 >= rounds || kind(0).edges[edge.edge].far != Far::kNextRound)) continue;
    *end = {r, edge.edge};
    end += r < rounds ? 1 : 0;
  }
  edges.resize(end - edges.data());
  if (!has_likely_edges(model)) return sort_into_rounds(edges, rounds, kept);

  RoundLists grown;
  sort_into_rounds(edges, rounds, grown);
  kept.clear();
  for (size_t r = 0; r < rounds; r++, kept.end_round()) {
    std::ranges::set_symmetric_difference(grown[r], kind(r).likely_edges, std::back_inserter(kept.items));
  }
}

std::vector<EdgeIndex> carried_edges(const RoundKind& kind, std::span<const EdgeIndex> correction) {
  std::vector<EdgeIndex> carried;
  std::ranges::copy_if(correction, std::back_inserter(carried),
                       [&](EdgeIndex e) { return kind.edges[e].far == Far::kNextRound; });
  return carried;
}

bool close_junction(Kernel& kernel, const KernelModel& model, const Segment& segment,
                    std::span<const DetectorIndex> defects, std::span<const EdgeIndex> carried_in,
                    std::vector<EdgeIndex>& correction) {
  thread_local RoundLists left;
  left.clear();
  append_toggled(model.model(), segment.window.shot_length, segment.begin, defects, carried_in, correction,
                 left);
  if (left.items.empty()) return true;
  thread_local std::vector<SlabEdge> edges;
  if (!kernel.decode(model, Rule::kPlain, segment.junction(), left, edges)) return false;
  for (const SlabEdge& edge : edges) correction.push_back(edge.edge);
  sort_and_cancel(correction, 0);
  return true;
}

}  // namespace seamgrid
