#pragma once

#include <optional>
#include <vector>

#include "decode/ratios/graph.h"

namespace seamgrid::ratios {

/// The union-find of docs/rule.md for graphs by their ratios. It leaps from one full edge to the next, so its
/// time doesn't depend on the weights' size. One for each thread, for any graph.
class Clusters {
 public:
  /// Appends the edges of the correction, in no order. False if there is none.
  bool decode(const Graph& graph, std::span<const DetectorIndex> defects, std::vector<EdgeIndex>& edges);

  /// As the last shot left it.
  Length reach(DetectorIndex detector) const { return base_of(detector) + rate_of(detector) * tick_; }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  /// When an edge is next to merge two clusters, in the rule's order.
  struct Turn {
    Length tick = kNever;
    EdgeIndex edge = 0;
    auto operator<=>(const Turn&) const = default;
  };
  struct Vertex {
    /// Invariant: no edge has a turn before the `alarm` of both its ends.
    Turn alarm;
    Length offset = 0;         ///< Its reach, less its cluster's radius.
    uint32_t cluster = kNone;  ///< None while it is alone and no defect.
    DetectorIndex next_member = kNone;
    DetectorIndex next_on_rim = kNone;
    // Of its edges in the forest: how many, and the XOR of their numbers and of their other ends.
    uint32_t degree = 0;
    EdgeIndex branches = 0;
    DetectorIndex neighbours = 0;
    bool is_unexplained = false;
  };
  /// Those that have reached the boundary stay apart, since no edge between them ever has a turn.
  struct Cluster {
    Length base = 0;  ///< Its radius is base + rate * tick.
    uint32_t rate = 0;
    uint32_t defects = 0;
    uint32_t size = 1;
    DetectorIndex first_member;
    DetectorIndex first_on_rim;  ///< A list that has all members with an edge out, and perhaps others.
    DetectorIndex last_on_rim;
    bool has_boundary = false;
  };
  struct Alarm {
    Turn turn;
    DetectorIndex detector;
    auto operator<=>(const Alarm&) const = default;
  };
  struct Next {
    Turn turn;
    DetectorIndex to = kNone;
    bool has_edge_out = false;
  };

  uint32_t rate_of(DetectorIndex detector) const {
    return vertices_[detector].cluster == kNone ? 0 : clusters_[vertices_[detector].cluster].rate;
  }
  /// Its reach at tick 0, had it always grown as now.
  Length base_of(DetectorIndex detector) const {
    const Vertex& vertex = vertices_[detector];
    return vertex.cluster == kNone ? 0 : clusters_[vertex.cluster].base + vertex.offset;
  }
  uint32_t cluster_of(DetectorIndex detector);
  Next next_at(DetectorIndex detector) const;
  void set_alarm(DetectorIndex detector, const Turn& turn);
  /// Restores the invariant of the alarms, after the rate of these members has risen.
  void watch_rim(Cluster& cluster);
  void set_rate(Cluster& cluster, uint32_t rate);
  void merge(DetectorIndex from, DetectorIndex to, EdgeIndex edge);
  bool grow();
  void peel(std::vector<EdgeIndex>& edges);

  std::optional<Graph> graph_;
  Length tick_ = 0;
  size_t active_ = 0;
  std::vector<Vertex> vertices_;    ///< By detector.
  std::vector<DetectorIndex> met_;  ///< Those with a cluster. All other vertices are as new.
  std::vector<Cluster> clusters_;
  std::vector<Alarm> alarms_;  ///< A heap. Those that differ from their vertex's are stale.
};

}  // namespace seamgrid::ratios
