#pragma once

#include "catalog/cluster.h"

namespace seamgrid {

/// The members that take streams form cells (copysets) in order of id, and the last cell takes those left
/// over. A stream lives within one, so it is lost only to failures that meet there, and a node or a client
/// needs links only to a few.
class Cells {
 public:
  /// With a `size` of 0 there is one cell.
  Cells(const std::map<NodeId, Member>& members, size_t size);

  /// At least 1.
  size_t count() const { return cells_.size(); }
  /// In order of id.
  const std::vector<NodeId>& operator[](size_t cell) const { return cells_[cell]; }
  /// Any other node counts as in the cell in which its id would fall.
  size_t index_of(NodeId node) const;

 private:
  std::vector<std::vector<NodeId>> cells_;
};

/// The members with which a node always exchanges heartbeats, itself included, in order of id: its cell, or
/// two small ones, so that enough nodes remember how far its disk had got.
std::vector<NodeId> neighbours_of(NodeId node, const std::map<NodeId, Member>& members, size_t replicas);

/// What a client has heard of a node to which it keeps a link.
struct NearNode {
  NodeId id = 0;
  bool down = false;
  double load = 0;  ///< About 1 when it is full.
  SG_FIELDS(id, down, load)
};

}  // namespace seamgrid
