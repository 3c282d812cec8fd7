#pragma once

#include <vector>

#include "base/error.h"
#include "grid/adjacency.h"

namespace seamgrid {

/// An edge, seen from one of its ends.
struct Arc {
  /// The round before a slab, in `edge` and `far`.
  static constexpr uint32_t kBeforeSlab = UINT32_MAX;
  static constexpr SlabVertex kBoundary{kBeforeSlab, 0};

  SlabEdge edge;
  SlabVertex far;  ///< The boundary, if its round is not one of the slab's.
  Weight weight;   ///< The model's. Never 0.
};

/// The decoding graph of one window, which is an open slab.
class SlabGraph {
 public:
  SlabGraph(const Adjacency& adjacency, const Slab& slab) : adjacency_(adjacency), slab_(slab) {
    SG_CHECK(slab.sides == Sides::kOpen);
  }

  const Slab& slab() const { return slab_; }
  bool is_boundary(SlabVertex vertex) const { return vertex.round >= slab_.rounds(); }
  uint32_t kind_index(uint32_t round) const {
    return adjacency_.model().kind_index(slab_.begin + round, slab_.shot_length);
  }
  const RoundKind& kind(uint32_t round) const { return adjacency_.model().kinds()[kind_index(round)]; }

  SlabVertex lower_end(SlabEdge edge) const { return {edge.round, kind(edge.round).edges[edge.edge].from}; }
  SlabVertex upper_end(SlabEdge edge) const {
    return upper_end(edge.round, kind(edge.round).edges[edge.edge]);
  }

  /// Visits the edges at a detector that can fill.
  template <class Visit>
  void for_each_arc(SlabVertex at, Visit visit) const {
    const RoundKind& here = kind(at.round);
    for (EdgeIndex e = here.first_edge[at.detector]; e < here.first_edge[at.detector + 1]; e++) {
      const Edge& edge = here.edges[e];
      if (edge.weight != 0) visit(Arc{{at.round, e}, upper_end(at.round, edge), edge.weight});
    }
    const auto visit_arriving = [&](uint32_t round, uint32_t kind, Far far) {
      const std::span<const Edge> edges = adjacency_.model().kinds()[kind].edges;
      for (const EdgeIndex e : adjacency_.arriving(kind, far, at.detector)) {
        if (edges[e].weight != 0) visit(Arc{{round, e}, {round, edges[e].from}, edges[e].weight});
      }
    };
    visit_arriving(at.round, kind_index(at.round), Far::kSameRound);
    if (const Round round = slab_.begin + at.round; round != 0) {
      visit_arriving(at.round - 1, adjacency_.model().kind_index(round - 1, slab_.shot_length),
                     Far::kNextRound);
    }
  }

 private:
  static SlabVertex upper_end(uint32_t round, const Edge& edge) {
    if (edge.far == Far::kBoundary) return Arc::kBoundary;
    return {round + (edge.far == Far::kNextRound), edge.to};
  }

  const Adjacency& adjacency_;
  Slab slab_;
};

}  // namespace seamgrid
