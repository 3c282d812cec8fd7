#pragma once

// How far nodes are spread over machines and racks. The copies of a stream and the catalog's voters go by
// this one measure. See journal/decisions/racks.md.

#include <compare>
#include <optional>
#include <span>

#include "catalog/cluster.h"

namespace seamgrid {

/// The pairs among some nodes that would fail together. Less is better, and machines count first.
///
/// Machines lie within racks, and the count is convex in each. So adding the least crowded node each time
/// gives a least crowded set, and any other set can be improved by swapping one node.
struct Crowding {
  uint32_t in_machines = 0;
  uint32_t in_racks = 0;
  auto operator<=>(const Crowding&) const = default;
};

/// Which nodes share a machine or a rack. Those with one host and one rack are one machine. A machine without
/// a rack is alone in one, and a node that is no member shares nothing.
class Topology {
 public:
  Topology() = default;
  explicit Topology(const std::map<NodeId, Member>& members);

  /// Each is named by its lowest id. Nodes of one machine have one rack.
  NodeId machine_of(NodeId node) const { return node < places_.size() ? places_[node].machine : node; }
  NodeId rack_of(NodeId node) const { return node < places_.size() ? places_[node].rack : node; }
  /// Any set of members is as crowded as any other of its size.
  bool is_flat() const { return is_flat_; }

  /// The pairs that `node` makes with the others.
  Crowding added_by(NodeId node, std::span<const NodeId> others) const;
  Crowding of(std::span<const NodeId> nodes) const;
  /// Moves a least crowded set of `count` to the front, one that includes the first `kept`. Ties go to the
  /// earlier node.
  void spread(std::span<NodeId> nodes, size_t count, size_t kept = 0) const;
  /// The least for `count` of these.
  Crowding least(std::vector<NodeId> nodes, size_t count) const;
  /// The one of `nodes` that `newcomer` should replace, if that makes them less crowded. Ties go to the
  /// later.
  std::optional<NodeId> displaced_by(NodeId newcomer, std::span<const NodeId> nodes) const;

 private:
  struct Place {
    NodeId machine = 0;
    NodeId rack = 0;
  };

  std::vector<Place> places_;  ///< By id.
  bool is_flat_ = true;
};

/// With `arriving` in the place of `leaving`.
std::vector<NodeId> swapped(std::vector<NodeId> nodes, NodeId leaving, NodeId arriving);

/// Throws `Error` unless it is 1 to 64 letters, digits, dots, hyphens and underscores.
void check_rack_name(std::string_view rack);

}  // namespace seamgrid
