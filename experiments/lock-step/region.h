#pragma once

#include <compare>
#include <vector>

#include "grid/box.h"

namespace seamgrid {

/// A vertex that a unit keeps track of in lock step. 0 is the boundary.
using NodeIndex = uint32_t;
constexpr NodeIndex kBoundaryNode = 0;

/// Names a cluster across units. The boundary's is 0, and others are made from one of their vertices.
using Label = uint64_t;
inline Label label_of(SlabVertex vertex) { return (Label{vertex.round} + 1) << 32 | vertex.detector; }
inline uint64_t key_of(SlabEdge edge) { return uint64_t{edge.round + 1} << 32 | edge.edge; }

/// An edge's place in the order in which the rule offers edges to the forest.
struct Turn {
  uint32_t tick = UINT32_MAX;
  uint32_t group = 0;  ///< Its weight if it joins two defects, or else more than any weight.
  uint64_t edge = 0;   ///< Its `key_of`.
  auto operator<=>(const Turn&) const = default;
};

/// A filled edge with an end in the box.
struct FilledEdge {
  SlabEdge edge;
  Turn turn;
  NodeIndex near;  ///< In the box.
  NodeIndex far;   ///< In the box, in a neighbour's, or the boundary.
  bool in_forest = false;
};

/// What growth leaves in one box, for the stages that choose and peel the forest.
struct Region {
  struct Node {
    SlabVertex vertex;
    BoxIndex owner;  ///< The unit's own box, for the boundary.
    bool defect = false;
  };
  BoxIndex box;
  std::vector<Node> nodes;
  std::vector<FilledEdge> edges;

  bool is_cut(const FilledEdge& edge) const { return nodes[edge.far].owner != box; }
  BoxIndex far_owner(const FilledEdge& edge) const { return nodes[edge.far].owner; }
};

}  // namespace seamgrid
