#pragma once

#include <vector>

#include "decode/rule.h"

namespace seamgrid::ensemble {

/// The kinds of a slab's rounds, which are numbered from 0. The model must outlive it.
class SlabKinds {
 public:
  SlabKinds(const Model& model, const Slab& slab) {
    for (Round round = slab.begin; round < slab.end; round++) {
      const RoundKind& kind = model.kind(round, slab.shot_length);
      kinds_.push_back(&kind);
      first_detectors_.push_back(first_detectors_.back() + kind.detectors);
      first_edges_.push_back(first_edges_.back() + kind.first_absent());
    }
  }

  int64_t rounds() const { return std::ssize(kinds_); }
  bool has(int64_t round) const { return round >= 0 && round < rounds(); }
  const RoundKind& operator[](int64_t round) const { return *kinds_[round]; }
  /// Whether an edge has no end in another round than the slab's.
  bool is_inner(int64_t round, EdgeIndex edge) const {
    return has(round) && (round + 1 < rounds() || kinds_[round]->edges[edge].far != Far::kNextRound);
  }

  // Numbers through the whole slab. `round` may be `rounds()`, for the totals. Absent edges have none. The
  // kernel's limits keep both within 32 bits.
  uint32_t first_detector(int64_t round) const { return first_detectors_[round]; }
  uint32_t first_edge(int64_t round) const { return first_edges_[round]; }

 private:
  std::vector<const RoundKind*> kinds_;
  std::vector<uint32_t> first_detectors_{0};
  std::vector<uint32_t> first_edges_{0};
};

/// Calls `visit(round, detector)` for the one or two detectors of an edge of that round.
void for_each_end(int64_t round, const Edge& edge, const auto& visit) {
  visit(round, edge.from);
  if (edge.far != Far::kBoundary) visit(round + (edge.far == Far::kNextRound ? 1 : 0), edge.to);
}

}  // namespace seamgrid::ensemble
