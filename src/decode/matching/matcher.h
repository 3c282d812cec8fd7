#pragma once

#include "decode/matching/flood.h"

namespace seamgrid::matching {

/// Finds a lightest correction, by Edmonds's blossom algorithm on regions that flood the graph, as in Higgott
/// and Gidney's sparse blossom (journal/decisions/hubs.md). One for each thread, for any graph.
///
/// Each unmatched region is the root of a *tree*, whose levels grow and shrink in turn. A region that
/// shrinks has one child, which is its match. All regions outside the trees are matched, and stand still.
///
/// Streams keep their edges, so which of several lightest corrections it finds must never change.
class Matcher {
 public:
  /// Names of the correction's edges, which are those that occur an odd number of times, until the next call.
  /// Nothing if there is no correction, or past a limit of `Flood`. Say if an edge may weigh 0.
  std::optional<std::span<const uint32_t>> match(Graph& graph, InstructionSet instructions,
                                                 std::span<const Vertex> defects,
                                                 bool has_free_edges = false);
  /// As the last match left it.
  const Flood& flood() const { return flood_; }

 private:
  /// Its links all start within it. They name defects, so they hold whatever blossoms form.
  struct Region {
    Link match;  ///< A root has none.
    Link up;     ///< While it shrinks: to its parent.
    Link on;     ///< Within a blossom: to the next of the cycle.
    RegionId blossom = kNone;
    uint32_t tree = kNone;  ///< The region that it started from.
    RegionId next_in_tree = kNone;
    bool is_marked = false;
  };

  const Link& towards_root(RegionId id) const {
    return flood_.rate(id) > 0 ? regions_[id].match : regions_[id].up;
  }
  /// kNone for a root.
  RegionId parent_of(RegionId id) const;
  void add_to_tree(RegionId id, uint32_t tree);
  void on_meeting(RegionId own, const Link& link);
  /// Matches a growing region, rematches those up to its root, and ends its tree.
  void augment(RegionId id, Link link);
  /// The link joins two growing regions of one tree.
  void form_blossom(const Link& link);
  void on_vanishing(RegionId id);
  void shatter(RegionId blossom);
  /// Takes the paths that match all defects of a region but one.
  void match_within(RegionId region, PlaceId spared);

  Flood flood_;
  size_t defects_ = 0;
  std::vector<uint32_t> edges_;
  std::vector<Region> regions_;
  /// By tree: the head of a list of its regions, and of former ones that stand still for good or in its
  /// blossoms.
  std::vector<RegionId> members_;
  size_t trees_ = 0;
  std::vector<RegionId> cycle_;
  std::vector<std::pair<RegionId, PlaceId>> unopened_;
};

}  // namespace seamgrid::matching
