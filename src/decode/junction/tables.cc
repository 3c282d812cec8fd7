#include "decode/junction/tables.h"

#include <cstring>
#include <limits>

#include "decode/junction.h"
#include "model/graph/buckets.h"
#include "model/stored_form.h"

namespace seamgrid {
namespace junction {
namespace {

/// Each vertex's edges within the round, in edge order.
Buckets<Step> steps_of(const RoundKind& kind) {
  return {kind.detectors, [&](const auto& add) {
            for (EdgeIndex e = 0; e < kind.first_absent(); e++) {
              const Edge& edge = kind.edges[e];
              if (edge.far == Far::kNextRound) continue;
              const VertexIndex from = kind.vertex_of[edge.from];
              const VertexIndex to = edge.far == Far::kBoundary ? kNone : kind.vertex_of[edge.to];
              add(from, Step{to, e});
              if (to != kNone) add(to, Step{from, e});
            }
          }};
}

class Builder {
 public:
  explicit Builder(const RoundKind& kind)
      : kind_(kind), steps_(steps_of(kind)), vertices_(kind.detectors + 1) {
    for (Vertex& vertex : vertices_) {
      vertex.from_landmarks.fill(kNone);
      vertex.depth = kNone;
      vertex.component = kNone;
    }
    find_depths();
    for (VertexIndex v = 0; v < kind.detectors; v++) {
      if (vertices_[v].component == kNone) place_landmarks(v);
    }
  }

  void append_to(Bytes& bytes) {
    std::vector<Step> inner;
    for (VertexIndex v = 0; v < kind_.detectors; v++) {
      std::ranges::copy_if(steps_[v], std::back_inserter(inner), [](Step step) { return step.to != kNone; });
      vertices_[v + 1].first_step = inner.size();
    }
    for (const ByteView array : {raw_bytes(vertices_), raw_bytes(inner)})
      bytes.insert(bytes.end(), array.begin(), array.end());
  }

 private:
  using Reached = std::pair<uint32_t, VertexIndex>;

  uint32_t weight(Step step) const { return kind_.edges[step.edge].weight; }

  /// Dijkstra's algorithm with Dial's buckets, which sets `distance` of each vertex that it reaches. Returns
  /// those.
  std::vector<VertexIndex> spread(const std::vector<Reached>& sources, const auto& distance) {
    size_t waiting = 0;
    const auto offer = [&](uint32_t length, VertexIndex v) {
      if (length >= distance(v)) return;
      distance(v) = length;
      by_length_[length % by_length_.size()].push_back(v);
      waiting++;
    };
    for (const auto& [length, v] : sources) offer(length, v);
    std::vector<VertexIndex> reached;
    for (uint32_t length = 0; waiting != 0; length++) {
      for (auto& nearest = by_length_[length % by_length_.size()]; !nearest.empty(); waiting--) {
        const VertexIndex v = nearest.back();
        nearest.pop_back();
        if (distance(v) != length) continue;
        reached.push_back(v);
        for (const Step step : steps_[v]) {
          if (step.to != kNone) offer(length + weight(step), step.to);
        }
      }
    }
    return reached;
  }

  /// The first step of `v` that lowers `distance` by its whole weight.
  Step first_step_down(VertexIndex v, const auto& distance, bool ends_at_boundary) {
    for (const Step step : steps_[v]) {
      if (step.to == kNone && !ends_at_boundary) continue;
      if ((step.to == kNone ? 0 : distance(step.to)) + weight(step) == distance(v)) return step;
    }
    return {};
  }

  void find_depths() {
    std::vector<Reached> beside_boundary;
    for (VertexIndex v = 0; v < kind_.detectors; v++) {
      for (const Step step : steps_[v]) {
        if (step.to == kNone) beside_boundary.emplace_back(weight(step), v);
      }
    }
    const auto depth = [&](VertexIndex v) -> uint32_t& { return vertices_[v].depth; };
    for (const VertexIndex v : spread(beside_boundary, depth))
      vertices_[v].to_boundary = first_step_down(v, depth, true);
  }

  void place_landmarks(VertexIndex first) {
    VertexIndex landmark = first;
    for (size_t i = 0; i < kJunctionLandmarks; i++) {
      const auto distance = [&](VertexIndex v) -> uint32_t& { return vertices_[v].from_landmarks[i]; };
      uint32_t farthest = 0;
      for (const VertexIndex v : spread({{0, landmark}}, distance)) {
        Vertex& vertex = vertices_[v];
        vertex.component = first;
        if (i == 0) vertex.to_landmark = first_step_down(v, distance, false);
        const uint32_t from_nearest = std::ranges::min(vertex.from_landmarks);
        if (from_nearest > farthest || (from_nearest == farthest && v < landmark)) {
          farthest = from_nearest;
          landmark = v;
        }
      }
    }
  }

  const RoundKind& kind_;
  Buckets<Step> steps_;
  std::vector<Vertex> vertices_;
  /// A ring, which no step goes round. Invariant: it is empty between calls of `spread`.
  std::array<std::vector<VertexIndex>, size_t{std::numeric_limits<Weight>::max()} + 1> by_length_;
};

}  // namespace
}  // namespace junction

Bytes build_junction_tables(const Model& model) {
  if (model.windowing().core == 0) return {};
  Bytes bytes(model.kinds().size() * sizeof(uint32_t));
  for (size_t index = 0; index < model.kinds().size(); index++) {
    const uint32_t start = bytes.size() / sizeof(uint32_t);
    std::memcpy(&bytes[index * sizeof start], &start, sizeof start);
    junction::Builder(model.kinds()[index]).append_to(bytes);
  }
  return bytes;
}

}  // namespace seamgrid
