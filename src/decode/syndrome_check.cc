#include "decode/syndrome_check.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "decode/round_bounds.h"
#include "model/stored_form.h"

namespace seamgrid {

using syndrome_hash::hash_of;
using syndrome_hash::kNoEnd;
using syndrome_hash::kRoundShift;

// The tables are words: where each slot's ends start and end, and then the ends.

Bytes build_check_tables(const Model& model) {
  constexpr uint32_t kNextRound = 1 << kRoundShift;
  std::vector<uint32_t> words(2 * model.slot_kinds().size());
  // Kinds that differ only in their weights share their ends, and so the cache.
  std::map<std::vector<uint32_t>, uint32_t> starts;
  std::vector<std::array<uint32_t, 2>> ranges;
  for (const RoundKind& kind : model.kinds()) {
    if (kind.detectors >= kNextRound) return {};
    std::vector<uint32_t> ends(kind.edges.size());
    std::ranges::transform(kind.edges, ends.begin(), [](const Edge& edge) {
      const uint32_t to = edge.to + (edge.far == Far::kNextRound ? kNextRound : 0);
      return edge.from | (edge.far == Far::kBoundary ? kNoEnd : to) << 16;
    });
    const auto [known, is_new] = starts.try_emplace(ends, words.size());
    if (is_new) words.insert(words.end(), ends.begin(), ends.end());
    ranges.push_back({known->second, static_cast<uint32_t>(known->second + ends.size())});
  }
  for (size_t slot = 0; slot < model.slot_kinds().size(); slot++)
    std::ranges::copy(ranges[model.slot_kinds()[slot]], &words[2 * slot]);
  const ByteView bytes = raw_bytes(words);
  return {bytes.begin(), bytes.end()};
}

ByteView usual_check_table(const KernelModel& model) {
  const ByteView tables = model.check_tables();
  if (tables.empty()) return {};
  const Folding& folding = model.model().folding();
  const size_t slot = folding.period == 0 ? folding.head / 2 : folding.head;
  const uint32_t* const range = reinterpret_cast<const uint32_t*>(tables.data()) + 2 * slot;
  return tables.subspan(range[0] * sizeof(uint32_t), (range[1] - range[0]) * sizeof(uint32_t));
}

bool SyndromeCheck::cancels(const KernelModel& model, Round shot_length, Round first,
                            std::span<const EdgeIndex> carried_in, RoundsView defects,
                            RoundsView corrections) {
  const size_t rounds = defects.rounds();
  if (corrections.rounds() != rounds || (first == 0 && !carried_in.empty())) return false;
  const size_t in_shot = shot_length == kEndless ? rounds : std::min<size_t>(rounds, shot_length);
  if (model.check_tables().empty()) {
    for (size_t r = 0; r < rounds; r += in_shot) {
      if (!cancels(model.model(), shot_length, first, carried_in, defects.slice(r, in_shot),
                   corrections.slice(r, in_shot)))
        return false;
    }
    return true;
  }

  const auto* const words = reinterpret_cast<const uint32_t*>(model.check_tables().data());
  const auto ends_of = [&](Round round) {
    const uint32_t* const range = words + 2 * size_t{model.model().slot(round, shot_length)};
    return std::span(words + range[0], words + range[1]);
  };
  first_ends_.resize(rounds);
  sizes_.resize(rounds);
  const auto edges_of = [&, first_ends = first_ends_.data(), sizes = sizes_.data()](size_t r) {
    if (r < in_shot) {
      const std::span<const uint32_t> ends = ends_of(first + r);
      first_ends[r] = ends.data() - words;
      return sizes[r] = ends.size();
    }
    first_ends[r] = first_ends[r - in_shot];
    return sizes[r] = sizes[r - in_shot];
  };
  if (!are_below(corrections, edges_of)) return false;
  uint32_t hash = SG_FOR_INSTRUCTION_SET(model.instructions(), hash_syndrome)(
      {words, first_ends_, defects, corrections}, scratch_);

  // The ends that are carried in count, and those that are carried out don't.
  const auto toggle_later_ends = [&](Round round, std::span<const EdgeIndex> edges, uint32_t own_key) {
    const std::span<const uint32_t> ends = ends_of(round);
    for (const EdgeIndex edge : edges) {
      if (edge >= ends.size()) return false;
      const uint32_t to = ends[edge] >> 16;
      hash ^= to >> kRoundShift != 0 && to != kNoEnd ? hash_of(own_key + to) : 0;
    }
    return true;
  };
  if (rounds == 0) return true;
  if (first != 0 && !toggle_later_ends(first - 1, carried_in, -(1U << kRoundShift))) return false;
  return toggle_later_ends(first + in_shot - 1, corrections[rounds - 1], (rounds - 1) << kRoundShift) &&
         hash == 0;
}

bool SyndromeCheck::cancels(const Model& model, Round shot_length, Round first,
                            std::span<const EdgeIndex> carried_in, RoundsView defects,
                            RoundsView corrections) {
  if (defects.rounds() != corrections.rounds() || (first == 0 && !carried_in.empty())) return false;
  size_t widest = 1;
  for (const RoundKind& kind : model.kinds()) widest = std::max<size_t>(widest, kind.detectors);
  flips_.assign(4 * widest, 0);
  uint8_t* ignored = flips_.data();
  uint8_t* here = ignored + widest;
  uint8_t* next = here + widest;
  const uint8_t* const zeros = next + widest;
  const auto apply = [&](const RoundKind& kind, std::span<const EdgeIndex> edges, uint8_t* own,
                         uint8_t* later) {
    uint8_t* const by_far[] = {ignored, own, later};
    for (const EdgeIndex e : edges) {
      if (e >= kind.edges.size()) return false;
      const Edge& edge = kind.edges[e];
      own[edge.from] ^= 1;
      by_far[static_cast<size_t>(edge.far)][edge.to] ^= 1;
    }
    return true;
  };

  if (first != 0 && !apply(model.kind(first - 1, shot_length), carried_in, ignored, here)) return false;
  for (size_t r = 0; r < defects.rounds(); r++, std::swap(here, next)) {
    const RoundKind& kind = model.kind(first + r, shot_length);
    if (r + 1 < corrections.rounds()) {  // A model is often out of the cache.
      const std::span<const Edge> later = model.kind(first + r + 1, shot_length).edges;
      for (const EdgeIndex e : corrections[r + 1])
        __builtin_prefetch(later.data() + std::min<size_t>(e, later.size()));
    }
    if (!apply(kind, corrections[r], here, next)) return false;
    for (const DetectorIndex detector : defects[r]) {
      if (detector >= kind.detectors) return false;
      here[detector] ^= 1;
    }
    if (std::memcmp(here, zeros, kind.detectors) != 0) return false;
  }
  return true;
}

void flip_observable_set(const Model& model, uint32_t set, std::span<uint64_t> observables) {
  if (set == 0) return;
  const std::span<const uint64_t> words = model.observables(set);
  for (size_t w = 0; w < words.size(); w++) observables[w] ^= words[w];
}

void flip_observables(const Model& model, Round shot_length, Round first, RoundsView corrections,
                      std::span<uint64_t> observables) {
  if (first == 0 && corrections.rounds() != 0)
    flip_observable_set(model, model.constant_observables(), observables);
  for (size_t r = 0; r < corrections.rounds(); r++) {
    if (corrections[r].empty()) continue;
    const RoundKind& kind = model.kind(first + r, shot_length);
    if (model.observables(0).size() == 1) {
      // Without a branch, the edges' cache misses overlap.
      uint64_t flips = 0;
      for (const EdgeIndex e : corrections[r]) flips ^= model.observables(kind.edges[e].observables)[0];
      observables[0] ^= flips;
      continue;
    }
    for (const EdgeIndex e : corrections[r])
      flip_observable_set(model, kind.edges[e].observables, observables);
  }
}

}  // namespace seamgrid
