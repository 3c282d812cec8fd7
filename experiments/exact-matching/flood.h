#pragma once

#include <optional>
#include <vector>

#include "decode/ratios/graph.h"

namespace seamgrid::ratios {

using RegionId = uint32_t;
using PathId = uint32_t;
constexpr uint32_t kNone = UINT32_MAX - 1;

/// A shortest path from a defect to another, or to kBoundary, which their regions just cover.
struct Link {
  DetectorIndex from = kNone;
  DetectorIndex to = kNone;
  PathId path = 0;

  Link reversed() const { return {to, from, path}; }
};

/// Regions that grow and shrink on a graph without ever overlapping. Their radii are the dual variables of
/// the matching. Region i starts as the i-th defect. A later one is a *blossom*, around a cycle of others.
class Flood {
 public:
  /// What it can't go on from by itself.
  struct Event {
    RegionId region;
    /// The path by which the region, which grows, has met another or the boundary. With none, it shrinks and
    /// has no radius left.
    std::optional<Link> link;
  };

  /// Each defect's region grows from a radius of 0. The graph's memory must outlive the run.
  void start(const Graph& graph, std::span<const DetectorIndex> defects);
  /// Lets time pass. Nothing if no event will ever come. The caller must resolve each before it asks again.
  std::optional<Event> next_event();

  /// The outermost region at a detector.
  RegionId region_at(DetectorIndex detector) const { return places_[detector].region; }
  /// 1, 0 or -1. It is 0 within a blossom.
  int rate(RegionId region) const { return regions_[region].rate; }
  void set_rate(RegionId region, int rate);
  /// A new region around these, which grows.
  RegionId wrap(std::span<const RegionId> cycle);
  /// Undoes that, for a blossom with no radius left. Its regions stand still.
  void unwrap(RegionId blossom);
  std::span<const RegionId> cycle_of(RegionId region) const {
    return std::span(cycles_).subspan(regions_[region].cycle_begin, regions_[region].cycle_size);
  }

  /// How far past a detector its region reaches, or 0.
  Length reach(DetectorIndex detector) const;

  /// Path 0 is empty.
  PathId join(PathId first, PathId second, EdgeIndex edge = kNone);
  /// Toggles a path in the result.
  void take(PathId path) { paths_[path].is_taken = !paths_[path].is_taken; }
  /// Appends the result, in which an edge may recur.
  void append_taken(std::vector<EdgeIndex>& edges);

 private:
  struct Place {
    Length offset = 0;    ///< Its reach, less the radius of `region`.
    Length due = kNever;  ///< No edge of it that it is to watch fills earlier. See `watch`.
    RegionId region = kNone;
    DetectorIndex source = kNone;  ///< The defect that it was reached from, by `path`.
    PathId path = 0;
    DetectorIndex earlier = kNone;  ///< The one before it in its shell.
    bool is_used = false;           ///< It is in `used_`.
  };
  struct Region {
    Length base = 0;  ///< Its radius is base + rate * time.
    Length due = kNever;
    int rate = 0;
    /// The last of its *shell*: the detectors that it reached while it was outermost.
    DetectorIndex latest = kNone;
    uint32_t cycle_begin = 0;
    uint32_t cycle_size = 0;
  };
  /// Two earlier paths, and perhaps an edge. Paths outlast the shells that they lead through.
  struct Path {
    PathId first = 0;
    PathId second = 0;
    EdgeIndex edge = kNone;
    bool is_taken = false;
  };
  /// It is stale unless its time is its subject's `due`.
  struct Alarm {
    Length time;
    uint64_t order;  ///< Makes ties independent of the library's heap.
    uint32_t subject;
    bool is_region;
  };
  struct Filling {
    Length time = kNever;
    const Arc* arc = nullptr;
  };

  Length radius(const Region& region) const { return region.base + region.rate * now_; }
  Place& use(DetectorIndex detector);
  template <class Visit>
  void for_each_detector(RegionId region, const Visit& visit);
  void set_alarm(Length& due, Length time, uint32_t subject, bool is_region);
  Filling next_filling(DetectorIndex detector) const;
  /// Needed whenever an edge of it may fill sooner than before, at one of that edge's ends.
  void watch(DetectorIndex detector);
  void spread(DetectorIndex from, DetectorIndex to, EdgeIndex edge);
  std::optional<Event> look_at_detector(DetectorIndex detector);
  std::optional<Event> look_at_region(RegionId id);

  std::optional<Graph> graph_;
  Length now_ = 0;
  uint64_t alarms_set_ = 0;
  std::vector<Place> places_;  ///< By detector.
  std::vector<DetectorIndex> used_;
  std::vector<Region> regions_;
  std::vector<RegionId> cycles_;
  std::vector<Path> paths_;
  std::vector<Alarm> alarms_;  ///< A heap.
  std::vector<RegionId> stack_;
};

}  // namespace seamgrid::ratios
