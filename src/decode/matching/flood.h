#pragma once

#include <optional>
#include <vector>

#include "decode/kernel/buffer.h"
#include "decode/matching/rows.h"

namespace seamgrid::matching {

/// A vertex that some region has reached. The defects are the first, from 1.
using PlaceId = uint32_t;
/// A defect's region has its place's number. 0 is that of the empty vertices.
using RegionId = uint32_t;
using PathId = uint32_t;
using Length = int32_t;
constexpr uint32_t kNone = 0;
constexpr PlaceId kBoundary = UINT32_MAX;

/// A shortest path from a defect to another, or to kBoundary, which their regions just cover.
struct Link {
  PlaceId from = kNone;
  PlaceId to = kNone;
  PathId path = kNone;

  Link reversed() const { return {to, from, path}; }
};

/// Regions that grow and shrink on a graph without ever overlapping. Their radii are the dual variables of
/// the matching. One that is no defect's is a *blossom*, around a cycle of others.
///
/// Invariant: each vertex that grows has an alarm no later than any edge out of its region fills, or else
/// that edge's other end has an alarm for now, and will then give it one.
class Flood {
 public:
  /// It gives up past either of these.
  static constexpr size_t kMostRegions = (1 << (32 - kRegionShift)) - 2;
  static constexpr Length kLatest = 1 << 29;

  /// What it can't go on from by itself.
  struct Event {
    RegionId region;
    /// The path by which the region, which grows, has met another or the boundary. If that leads to kNone, it
    /// shrinks and has no radius left.
    Link link;
  };

  /// `graph` must outlast the run. Returns the *couples*: defects that are each other's nearest, and whose
  /// regions meet halfway and stand still. The other defects' regions grow from a radius of 0.
  std::span<const Link> start(Graph& graph, InstructionSet instructions, std::span<const Vertex> defects);
  /// Lets time pass. Nothing if no event will ever come. The caller must resolve each before it asks again.
  std::optional<Event> next_event();

  /// The outermost one.
  RegionId region_at(PlaceId place) const { return places_[place].region; }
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

  /// Calls `visit(position, reach)` for the first row of each vertex that a region holds. The reach is in
  /// whole weights, and at most `most`.
  void for_each_reach(Length most, const auto& visit) const {
    for (const Place& place : places_) {
      if (place.region != kNone) visit(place.vertex.position, std::min((reach(place) + 1) / 2, most));
    }
  }
  /// No correction is shorter.
  int64_t sum_of_radii() const;

  /// `edge` is a name, or kNone.
  PathId join(PathId first, PathId second, uint32_t edge = kNone);
  /// Toggles a path in the result.
  void take(PathId path) { paths_[path].is_taken = !paths_[path].is_taken; }
  /// Appends the result's names, in which an edge may recur.
  void append_taken(std::vector<uint32_t>& edges);

 private:
  static constexpr Length kNever = INT32_MAX;
  /// Alarms are set for less far ahead.
  static constexpr Length kHorizon = 256;
  /// Set in an alarm whose subject is a region, and not a place.
  static constexpr uint32_t kOfRegion = 1U << 31;

  struct Place {
    Vertex vertex;
    RegionId region = kNone;
    Length offset = 0;       ///< Its reach, less the radius of `region`.
    Length due = kNever;     ///< Its other alarms are stale.
    PlaceId source = kNone;  ///< The defect that it was reached from, by `path`.
    PathId path = kNone;
    PlaceId earlier = kNone;     ///< The one before it in its shell.
    uint32_t first_row = kNone;  ///< In `rows_`, once it has been read.
    bool has_shrunk = false;     ///< Since its last survey, so its neighbours may have overlooked it.
  };
  struct Region {
    Length base = 0;  ///< Its radius is base + rate * time.
    Length due = kNever;
    int rate = 0;
    /// The last of its *shell*: the vertices that it reached while it was outermost.
    PlaceId latest = kNone;
    uint32_t cycle_begin = 0;
    uint32_t cycle_size = 0;
  };
  /// Two earlier paths, and perhaps an edge. Paths outlast the shells that they lead through.
  struct Path {
    PathId first = kNone;
    PathId second = kNone;
    uint32_t edge = kNone;
    bool is_taken = false;
  };

  Length radius(const Region& region) const { return region.base + region.rate * now_; }
  Length reach(const Place& place) const { return radius(regions_[place.region]) + place.offset; }
  bool needs_survey(const Place& place) const { return rate(place.region) + (place.has_shrunk ? 1 : 0) > 0; }
  /// `lane` counts on through the vertex's rows.
  uint32_t far_position(const Place& place, uint32_t lane) const;

  void clear();
  void find_couples(std::span<const Vertex> defects);
  PlaceId add_place(Vertex vertex);
  void write_word(const Place& place);
  void for_each_place(RegionId region, const auto& visit);
  /// After a change to its region, which had this rate.
  void refresh(PlaceId id, int former_rate);
  void set_alarm(Length& due, Length time, uint32_t subject);
  /// Makes `ringing_` the next alarms. False if there are none.
  bool ring_next();
  void order_rows(Place& place);
  void read_ordered_rows();
  void survey(PlaceId id);
  std::optional<Event> cross_full_edge(uint32_t lane);
  /// True if it has no radius left.
  bool shrink(RegionId id);

  Graph* graph_ = nullptr;
  Scans scans_{};
  Length now_ = 0;
  std::vector<uint32_t> words_;    ///< By position.
  std::vector<PlaceId> place_at_;  ///< By position.
  std::vector<Place> places_;
  std::vector<Region> regions_;
  std::vector<RegionId> cycles_;
  std::vector<Path> paths_;
  std::vector<Link> couples_;

  kernel::Buffer<Row> rows_;
  uint32_t row_count_ = 0;         ///< With those that are only ordered.
  std::vector<uint32_t> ordered_;  ///< Their positions. Reading many at once costs less.

  std::array<std::vector<uint32_t>, kHorizon> alarms_;  ///< By time, modulo the horizon.
  std::vector<uint32_t> ringing_;
  size_t rung_ = 0;

  PlaceId surveyed_ = kNone;
  Survey survey_{};
  uint32_t crossed_ = 0;  ///< Of the survey's full edges.

  // Scratch.
  kernel::Column found_;
  std::vector<RegionId> stack_;
};

}  // namespace seamgrid::matching
