#pragma once

#include <vector>

#include "base/error.h"
#include "grid/adjacency.h"

namespace seamgrid {

struct SlabVertex {
  uint32_t round;  ///< From the slab's `begin`.
  DetectorIndex detector;
};

/// The decoding graph of one window, which is an open slab.
class SlabGraph {
 public:
  SlabGraph(const Adjacency& adjacency, const Slab& slab) : adjacency_(adjacency), slab_(slab) {
    SG_CHECK(slab.sides == Sides::kOpen);
  }

  const Slab& slab() const { return slab_; }
  uint32_t kind_index(uint32_t round) const {
    return adjacency_.model().kind_index(slab_.begin + round, slab_.shot_length);
  }
  const RoundKind& kind(uint32_t round) const { return adjacency_.model().kinds()[kind_index(round)]; }

  /// Visits the backers of each edge at a detector that lie in the slab, as `SlabEdge`s.
  template <class Visit>
  void for_each_backer(SlabVertex at, Visit visit) const {
    const auto visit_edge = [&](const RoundKind& of, int64_t round, EdgeIndex edge) {
      for (const Backer& backer : of.backers_of(edge)) {
        const uint64_t its_round = round + backer.round_offset;
        if (its_round < slab_.rounds()) visit(SlabEdge{static_cast<uint32_t>(its_round), backer.edge});
      }
    };
    const auto visit_arriving = [&](int64_t round, Far far) {
      const uint32_t index = adjacency_.model().kind_index(slab_.begin + round, slab_.shot_length);
      for (const EdgeIndex e : adjacency_.arriving(index, far, at.detector))
        visit_edge(adjacency_.model().kinds()[index], round, e);
    };
    const RoundKind& here = kind(at.round);
    const VertexIndex vertex = here.vertex_of[at.detector];
    for (EdgeIndex e = here.vertex_edges[vertex]; e < here.vertex_edges[vertex + 1]; e++)
      visit_edge(here, at.round, e);
    visit_arriving(at.round, Far::kSameRound);
    if (slab_.begin + at.round != 0) visit_arriving(int64_t{at.round} - 1, Far::kNextRound);
  }

 private:
  const Adjacency& adjacency_;
  Slab slab_;
};

}  // namespace seamgrid
