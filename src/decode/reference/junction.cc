#include "decode/reference/junction.h"

#include <map>

#include "decode/rule.h"

namespace seamgrid::reference {
namespace {

constexpr uint64_t kFar = UINT32_MAX;

struct Neighbour {
  VertexIndex vertex;
  EdgeIndex edge;
  uint64_t weight;
};
using Distances = std::vector<uint64_t>;
/// A defect and its mate. A lone defect is its own.
using Pair = std::pair<VertexIndex, VertexIndex>;

/// The edges within a round. The boundary is the last vertex.
struct RoundGraph {
  explicit RoundGraph(const RoundKind& kind) : boundary(kind.detectors), around(kind.detectors + 1) {
    for (EdgeIndex e = 0; e < kind.edges.size(); e++) {
      const Edge& edge = kind.edges[e];
      if (edge.weight == 0 || edge.far == Far::kNextRound) continue;
      const VertexIndex u = kind.vertex_of[edge.from];
      const VertexIndex v = edge.far == Far::kBoundary ? boundary : kind.vertex_of[edge.to];
      around[u].push_back({v, e, edge.weight});
      around[v].push_back({u, e, edge.weight});
    }
  }

  /// By paths that don't go to the boundary.
  Distances distances_from(VertexIndex source) const {
    Distances distances(around.size(), kFar);
    for (std::set<std::pair<uint64_t, VertexIndex>> nearest{{0, source}}; !nearest.empty();) {
      const auto [distance, v] = nearest.extract(nearest.begin()).value();
      if (distances[v] != kFar) continue;
      distances[v] = distance;
      for (const Neighbour& next : around[v]) {
        if (next.vertex != boundary) nearest.emplace(distance + next.weight, next.vertex);
      }
    }
    return distances;
  }

  VertexIndex boundary;
  std::vector<std::vector<Neighbour>> around;  ///< In edge order.
};

class Component {
 public:
  Component(const RoundGraph& graph, VertexIndex member, std::set<EdgeIndex>& result)
      : graph_(graph), depths_(graph.distances_from(graph.boundary)), result_(result) {
    const Distances from_member = graph.distances_from(member);
    std::map<VertexIndex, uint64_t> from_nearest_landmark;
    for (VertexIndex v = 0; v < graph.boundary; v++) {
      if (from_member[v] != kFar) from_nearest_landmark[v] = kFar;
    }
    while (landmarks_.size() < kJunctionLandmarks) {
      const auto farthest =
          std::ranges::max_element(from_nearest_landmark, {}, [](auto entry) { return entry.second; });
      landmarks_.push_back(graph.distances_from(farthest->first));
      for (auto& [v, distance] : from_nearest_landmark) distance = std::min(distance, landmarks_.back()[v]);
    }
  }

  bool has(VertexIndex v) const { return landmarks_[0][v] != kFar; }

  void match(std::set<VertexIndex> group) {
    while (group.size() > kMostMatchedExactly) {
      std::pair<uint64_t, Pair> cheapest{UINT64_MAX, {}};
      for (const VertexIndex u : group) {
        for (auto v = group.find(u); v != group.end(); ++v)
          cheapest = std::min(cheapest, {u == *v ? 2 * depths_[u] : gap(u, *v), {u, *v}});
      }
      connect(cheapest.second);
      group.erase(cheapest.second.first);
      group.erase(cheapest.second.second);
    }
    for (const Pair& pair : best_matching(group).second) connect(pair);
  }

 private:
  uint64_t gap(VertexIndex u, VertexIndex v) const {
    uint64_t most = 0;
    for (const Distances& from : landmarks_)
      most = std::max(most, std::max(from[u], from[v]) - std::min(from[u], from[v]));
    return most;
  }

  /// With its cost.
  std::pair<uint64_t, std::vector<Pair>> best_matching(const std::set<VertexIndex>& group) const {
    if (group.empty()) return {};
    const VertexIndex first = *group.begin();
    std::pair<uint64_t, std::vector<Pair>> best{UINT64_MAX, {}};
    for (const VertexIndex mate : group) {
      std::set<VertexIndex> rest = group;
      rest.erase(first);
      rest.erase(mate);
      auto [cost, pairs] = best_matching(rest);
      cost += mate == first ? depths_[first] : gap(first, mate);
      pairs.emplace_back(first, mate);
      if (cost < best.first) best = {cost, pairs};
    }
    return best;
  }

  void connect(Pair pair) {
    auto [u, v] = pair;
    if (u == v) return descend(u, depths_);
    u = walk(u, v);
    v = walk(v, u);
    descend(u, landmarks_[0]);
    descend(v, landmarks_[0]);
  }

  VertexIndex take(const Neighbour& step) {
    if (!result_.insert(step.edge).second) result_.erase(step.edge);
    return step.vertex;
  }

  void descend(VertexIndex v, const Distances& distances) {
    while (distances[v] != 0) {
      v = take(*std::ranges::find_if(graph_.around[v], [&](const Neighbour& next) {
        return distances[next.vertex] + next.weight == distances[v];
      }));
    }
  }

  VertexIndex walk(VertexIndex at, VertexIndex goal) {
    const auto rank = [&](const Neighbour& next) {
      return std::pair(next.vertex != goal, next.vertex == graph_.boundary ? kFar : gap(next.vertex, goal));
    };
    while (at != goal) {
      const Neighbour best = *std::ranges::min_element(graph_.around[at], {}, rank);
      if (rank(best) >= std::pair(true, gap(at, goal))) break;
      at = take(best);
    }
    return at;
  }

  const RoundGraph& graph_;
  Distances depths_;
  std::vector<Distances> landmarks_;
  std::set<EdgeIndex>& result_;
};

}  // namespace

std::set<EdgeIndex> junction_edges(const RoundKind& kind, const std::set<DetectorIndex>& defects) {
  if (defects.empty()) return {};
  const RoundGraph graph(kind);
  std::set<VertexIndex> left;
  for (const DetectorIndex defect : defects) left.insert(kind.vertex_of[defect]);
  std::set<EdgeIndex> result;
  while (!left.empty()) {
    Component component(graph, *left.begin(), result);
    std::set<VertexIndex> group;
    for (const VertexIndex v : left) {
      if (component.has(v) && group.size() < kLargestJunctionGroup) group.insert(v);
    }
    component.match(group);
    for (const VertexIndex v : group) left.erase(v);
  }
  return result;
}

}  // namespace seamgrid::reference
