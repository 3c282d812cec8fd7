#include "decode/segment_steps.h"

#include <algorithm>
#include <bit>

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

}  // namespace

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
  if (std::ranges::all_of(model.kinds(), [](const RoundKind& kind) { return kind.likely_edges.empty(); })) {
    return defects;
  }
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
  // A bit for each edge of the segment sorts them. The bits are all clear between calls.
  thread_local std::vector<uint64_t> bits;
  thread_local std::vector<size_t> first_word;
  const auto kind = [&](size_t r) -> const RoundKind& {
    return model.kind(segment.begin + r, segment.window.shot_length);
  };
  const auto toggle = [&](size_t r, EdgeIndex e) { bits[first_word[r] + e / 64] ^= uint64_t{1} << e % 64; };

  const size_t rounds = segment.end - segment.begin;
  first_word.assign(1, 0);
  for (size_t r = 0; r < rounds; r++)
    first_word.push_back(first_word.back() + (kind(r).edges.size() + 63) / 64);
  bits.resize(std::max(bits.size(), first_word.back()));
  for (size_t r = 0; r < rounds; r++) {
    for (const EdgeIndex e : kind(r).likely_edges) toggle(r, e);
  }
  for (const SlabEdge& edge : window_edges) {
    const size_t r = segment.window.begin + edge.round - segment.begin;  // Wraps in the buffer before.
    if (r >= rounds) continue;
    if (r == 0 && segment.has_junction() && (rounds == 1 || kind(0).edges[edge.edge].far != Far::kNextRound))
      continue;
    toggle(r, edge.edge);
  }
  kept.clear();
  for (size_t r = 0; r < rounds; r++) {
    for (size_t w = first_word[r]; w < first_word[r + 1]; w++) {
      for (uint64_t& word = bits[w]; word != 0; word &= word - 1) {
        kept.items.push_back((w - first_word[r]) * 64 + std::countr_zero(word));
      }
    }
    kept.end_round();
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
  RoundLists left;
  append_toggled(model.model(), segment.window.shot_length, segment.begin, defects, carried_in, correction,
                 left);
  if (left.items.empty()) return true;
  std::vector<SlabEdge> edges;
  if (!kernel.decode(model, Rule::kPlain, segment.junction(), left, edges)) return false;
  for (const SlabEdge& edge : edges) correction.push_back(edge.edge);
  sort_and_cancel(correction, 0);
  return true;
}

}  // namespace seamgrid
