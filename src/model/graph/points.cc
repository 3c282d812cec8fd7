#include "model/graph/points.h"

#include <algorithm>
#include <cmath>

#include "model/round_graph.h"

namespace seamgrid {
namespace {

/// Lays each component of a round out in the unit square. An axis is the difference between the distances to
/// two far-apart detectors, so rounds with the same edges get the same points.
class Embedding {
 public:
  explicit Embedding(const KindArrays& kind)
      : graph_(kind.detectors(), kind.edges), points_(kind.detectors()), hops_(kind.detectors()) {}

  std::vector<Point> points() && {
    std::vector<uint32_t> seen(points_.size(), RoundGraph::kUnreached);
    for (DetectorIndex first = 0; first < points_.size(); first++) {
      if (seen[first] != RoundGraph::kUnreached) continue;
      seen[first] = 0;
      component_ = graph_.spread({first}, seen);
      lay_axis(&Point::x, component_.back());
      // The second axis starts from the far end of the line that halves the first.
      const auto off_middle = [&](DetectorIndex detector) { return std::abs(points_[detector].x - 0.5F); };
      const DetectorIndex middle = *std::ranges::min_element(component_, {}, off_middle);
      const std::vector<DetectorIndex> by_distance = measure_from(middle);
      const float band = off_middle(middle) + 0.05F;
      lay_axis(&Point::y,
               *std::find_if(by_distance.rbegin(), by_distance.rend(),
                             [&](DetectorIndex detector) { return off_middle(detector) <= band; }));
    }
    return std::move(points_);
  }

 private:
  std::vector<DetectorIndex> measure_from(DetectorIndex source) {
    for (const DetectorIndex detector : component_) hops_[detector] = RoundGraph::kUnreached;
    hops_[source] = 0;
    return graph_.spread({source}, hops_);
  }

  /// Runs an axis from `start` to the farthest detector: for y, the farthest at about the same x.
  void lay_axis(float Point::*axis, DetectorIndex start) {
    const std::vector<DetectorIndex> by_distance = measure_from(start);
    const DetectorIndex end = *std::find_if(
        by_distance.rbegin(), by_distance.rend(),
        [&](DetectorIndex detector) { return std::abs(points_[detector].x - points_[start].x) <= 0.1F; });
    const float length = std::max(hops_[end], 1U);
    for (const DetectorIndex detector : component_) points_[detector].*axis = hops_[detector];
    measure_from(end);
    for (const DetectorIndex detector : component_) {
      float& place = points_[detector].*axis;
      place = (place - hops_[detector] + length) / (2 * length);
    }
  }

  RoundGraph graph_;
  std::vector<Point> points_;
  std::vector<uint32_t> hops_;
  std::vector<DetectorIndex> component_;
};

}  // namespace

PointFinder::PointFinder(const FlatDem& dem, const Layers& layers) : dem_(dem), layers_(layers) {
  if (dem.coordinates.size() < dem.detectors) return;
  const std::optional<size_t> time = layers.time_axis;
  const uint32_t middle = layers.rounds() / 2;
  const auto seen =
      time ? std::span(dem.coordinates)
           : std::span(dem.coordinates).first(layers.starts[middle + 1]).subspan(layers.starts[middle]);
  for (size_t axis = 0; axis < kMaxAxes && space_axes_.size() < 2; axis++) {
    const auto is_usable = [&](const Coordinates& at) { return std::abs(at[axis]) < 1e18; };
    const auto differ_in_a_layer = [&](const Coordinates& a, const Coordinates& b) {
      return a[axis] != b[axis] && (!time || a[*time] == b[*time]);
    };
    if (std::ranges::all_of(dem.coordinates, is_usable) &&
        std::ranges::adjacent_find(seen, differ_in_a_layer) != seen.end()) {
      space_axes_.push_back(axis);
    }
  }
}

Point PointFinder::at(uint32_t detector) const {
  const auto along = [&](size_t axis) {
    return axis < space_axes_.size() ? static_cast<float>(dem_.coordinates[detector][space_axes_[axis]]) : 0;
  };
  return {along(0), along(1)};
}

bool PointFinder::may_drift() const {
  if (!dem_.loop || !layers_.time_axis) return false;
  return std::ranges::any_of(space_axes_, [&](size_t axis) {
    const double step = dem_.loop->step[axis];
    const double way = std::abs(step) * static_cast<double>(dem_.loop->omitted_passes);
    // A float holds these exactly.
    const auto is_exact = [&](double at) {
      return std::fmod(16 * at, 1) == 0 && std::abs(at) + way < 1 << 20;
    };
    return step != 0 &&
           !(is_exact(step) && std::ranges::all_of(dem_.coordinates, is_exact,
                                                   [&](const Coordinates& at) { return at[axis]; }));
  });
}

std::vector<Point> PointFinder::place(uint32_t round, const KindArrays& kind) const {
  if (space_axes_.empty()) return Embedding(kind).points();
  std::vector<Point> points;
  for (uint32_t detector = layers_.starts[round]; detector < layers_.starts[round + 1]; detector++)
    points.push_back(at(detector));
  return points;
}

}  // namespace seamgrid
