#include "decode/parity.h"

#include <algorithm>

#include "base/disjoint_sets.h"

namespace seamgrid {

bool has_odd_closed_set(const Model& model, const Slab& window, RoundsView defects, UsableEdges usable) {
  const Round length = window.shot_length;
  const int64_t rounds = window.rounds();
  const auto kind_of = [&](int64_t r) -> const RoundKind& {
    const Round round = window.begin + r;
    return model.kind(length == kEndless ? round : round % length, length);
  };
  constexpr uint32_t kBoundary = 0;
  std::vector<uint32_t> first{1};
  for (int64_t r = 0; r < rounds; r++) {
    if (kind_of(r).detectors > UINT32_MAX - first.back()) return false;
    first.push_back(first.back() + kind_of(r).detectors);
  }
  const auto vertex = [&](int64_t r, DetectorIndex detector) {
    return r < 0 || r >= rounds ? kBoundary : first[r] + detector;
  };

  DisjointSets sets(first.back());
  for (int64_t r = window.begin == 0 ? 0 : -1; r < rounds; r++) {
    const RoundKind& kind = kind_of(r);
    for (EdgeIndex e = 0; e < kind.edges.size(); e++) {
      const Edge& edge = kind.edges[e];
      if (edge.weight == 0 && model.version() != 1 &&
          (usable == UsableEdges::kPresent || kind.absent_weights[e - kind.first_absent()] == 0)) {
        continue;
      }
      const int64_t far_round = edge.far == Far::kNextRound ? r + 1 : r;
      sets.join(vertex(r, edge.from), edge.far == Far::kBoundary ? kBoundary : vertex(far_round, edge.to));
    }
  }
  std::vector<bool> is_odd(first.back());
  for (int64_t r = 0; r < rounds; r++) {
    for (const DetectorIndex detector : defects[r]) is_odd[sets.root(vertex(r, detector))].flip();
  }
  return std::find(is_odd.begin() + 1, is_odd.end(), true) != is_odd.end();
}

}  // namespace seamgrid
