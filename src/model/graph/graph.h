#pragma once

#include <span>
#include <vector>

#include "model/dem/unroll.h"

namespace seamgrid {

/// All pieces with the same detectors, merged.
struct GraphEdge {
  double probability;  ///< Above 0.
  uint32_t low;
  uint32_t high;  ///< kNoDetector for the boundary.
  uint32_t observables;
};

/// The pieces of an edge that have one set of observables, other than the edge's own.
struct GraphRival {
  uint32_t edge;
  uint32_t observables;
  double probability;
  double beaten_by = 0;  ///< That of the pieces with the edge's own observables.
};

/// The decoding graph of a flat model, before it has rounds or weights.
struct Graph {
  std::vector<GraphEdge> edges;      ///< By `low`, and then by `high`, the boundary first.
  std::vector<uint32_t> first_edge;  ///< Detector d is `low` of edges first_edge[d] up to first_edge[d + 1].
  std::vector<uint32_t> edge_of_piece;  ///< kNoEdge if the piece's edge can't happen.
  std::vector<GraphRival> rivals;       ///< By edge.

  static constexpr uint32_t kNoEdge = UINT32_MAX;

  uint32_t detectors() const { return first_edge.size() - 1; }
  /// The edges whose `low` is from `begin` up to `end`.
  std::span<const GraphEdge> edges_from(uint32_t begin, uint32_t end) const {
    return {edges.data() + first_edge[begin], edges.data() + first_edge[end]};
  }
  /// The edge with these ends, or kNoEdge. `high` may be kNoDetector.
  uint32_t edge_between(uint32_t low, uint32_t high) const;
};

Graph merge_edges(const FlatDem& dem);

}  // namespace seamgrid
