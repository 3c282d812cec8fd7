#include "decode/syndrome_check.h"

#include <algorithm>
#include <cstring>

namespace seamgrid {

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
    for (const EdgeIndex e : corrections[r])
      flip_observable_set(model, kind.edges[e].observables, observables);
  }
}

}  // namespace seamgrid
