#pragma once

#include <algorithm>
#include <vector>

#include "grid/slab_graph.h"
#include "grid/vertex_map.h"

namespace seamgrid {

/// The weights that a unit knows to be lowered in a pass, each edge once, and found by either end.
class LoweredWeights {
 public:
  explicit LoweredWeights(const SlabGraph& graph) : graph_(graph), first_at_(graph.slab().rounds()) {}

  /// An edge keeps its place in this list.
  std::span<const LoweredEdge> all() const { return edges_; }

  struct Change {
    uint32_t place;
    bool lowered;  ///< False if the edge was that light already.
  };
  Change lower(SlabEdge edge, Weight weight);

  /// Visits the place of each lowered edge at a detector.
  template <class Visit>
  void for_each_at(SlabVertex vertex, Visit visit) const {
    for (uint32_t end = first_at_[vertex]; end != 0; end = next_at_[end - 1]) visit((end - 1) / 2);
  }

  Weight weight(SlabVertex at, const Arc& arc) const {
    Weight weight = arc.weight;
    for_each_at(at, [&](uint32_t place) {
      if (edges_[place].edge == arc.edge) weight = std::min(weight, edges_[place].weight);
    });
    return weight;
  }

 private:
  const SlabGraph& graph_;
  std::vector<LoweredEdge> edges_;
  // The ends of the edge at place p are 2p + 1 and 2p + 2. Those at one vertex form a list that ends in 0.
  VertexMap first_at_;
  std::vector<uint32_t> next_at_;
};

}  // namespace seamgrid
