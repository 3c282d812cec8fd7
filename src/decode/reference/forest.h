#pragma once

#include <vector>

#include "decode/reference/slab_graph.h"

namespace seamgrid::reference {

/// The clusters of union-find, each with a spanning tree. At first each vertex is a cluster of its own.
class Forest {
 public:
  explicit Forest(Vertex boundary);

  /// A further detector, numbered after the boundary and the others.
  Vertex add_vertex();
  /// Call it before any edge joins the vertex. Peeling explains only the defects that are `unexplained`.
  void add_defect(Vertex v, bool unexplained = true);
  /// Merges the clusters at its ends, if they differ, and then keeps the edge.
  void merge(const Link& link);

  Vertex root(Vertex v);
  uint32_t defects_with(Vertex v) { return at_[root(v)].defects; }
  /// Whether its cluster has an odd number of defects, and lacks the boundary.
  bool is_active(Vertex v) { return defects_with(v) % 2 != 0 && root(v) != root(boundary_); }

  /// The one subset of the trees that meets each unexplained defect an odd number of times, and each other
  /// detector an even number, less edges that start before the slab. It is sorted. No cluster may be active.
  std::vector<SlabEdge> peel() &&;

 private:
  struct Node {
    uint32_t parent = 0;
    uint32_t defects = 0;   ///< Of the cluster, at its root.
    uint32_t degree = 0;    ///< In its tree.
    uint32_t branches = 0;  ///< XOR of its edges' places in `branches_`.
    bool unexplained = false;
  };

  Vertex boundary_;
  std::vector<Node> at_;
  std::vector<Link> branches_;
};

}  // namespace seamgrid::reference
