#pragma once

#include "catalog/catalog.h"
#include "catalog/spread.h"

namespace seamgrid {

/// The members that take streams form cells (copysets). A stream lives within one, so it is lost only to
/// failures that meet there, and a node or a client needs links only to a few.
///
/// In a flat topology they go in order of id, and the last cell takes those left over. Otherwise each rack's
/// machines are dealt round the cells.
class Cells {
 public:
  /// With a `size` of 0 there is one cell.
  Cells(const std::map<NodeId, Member>& members, size_t size, Topology topology);
  Cells(const std::map<NodeId, Member>& members, size_t size) : Cells(members, size, Topology(members)) {}
  Cells(const Catalog& catalog, size_t size) : Cells(catalog.members, size) {}

  /// At least 1.
  size_t count() const { return cells_.size(); }
  /// In order of id.
  const std::vector<NodeId>& operator[](size_t cell) const { return cells_[cell]; }
  /// Any other node counts as in the cell of the next lower id.
  size_t index_of(NodeId node) const;
  /// 0 for the cell's own nodes, 1 for those that stand in for them first, and so on.
  size_t distance(size_t from_cell, NodeId node) const;

  const Topology& topology() const { return topology_; }
  /// The least that `size` of the members can have.
  Crowding least_crowding() const { return least_crowding_; }

  /// The members with which a node always exchanges heartbeats, itself included, in order of id: its cell, or
  /// two small ones, so that enough nodes remember how far its disk had got.
  std::vector<NodeId> neighbours_of(NodeId node) const;

 private:
  void deal(std::vector<NodeId> nodes);

  size_t size_;
  Topology topology_;
  Crowding least_crowding_;
  /// Invariant: each member that takes streams is in one. Each has `size_` nodes of `least_crowding_`, if
  /// there are so many at all.
  std::vector<std::vector<NodeId>> cells_;
  std::map<NodeId, size_t> index_;  ///< Of those in `cells_`.
  std::vector<NodeId> members_;
};

inline std::vector<NodeId> neighbours_of(NodeId node, const std::map<NodeId, Member>& members,
                                         size_t replicas) {
  return Cells(members, replicas).neighbours_of(node);
}

/// What a client has heard of a node to which it keeps a link.
struct NearNode {
  NodeId id = 0;
  bool down = false;
  double load = 0;  ///< About 1 when it is full.
  SG_FIELDS(id, down, load)
};

}  // namespace seamgrid
