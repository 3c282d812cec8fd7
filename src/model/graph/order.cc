#include "model/graph/order.h"

#include <algorithm>
#include <numeric>

namespace seamgrid {
namespace {

void order_detectors(const FlatDem& dem, const Layers& layers, const GraphParts& parts,
                     const PointFinder& points, RuleOrder& order) {
  order.vertex_of.resize(dem.detectors);
  std::vector<std::tuple<Part, uint8_t, float, float, uint32_t>> sorted;
  for (uint32_t round = 0; round < layers.rounds(); round++) {
    const uint32_t start = layers.starts[round];
    sorted.clear();
    for (uint32_t detector = start; detector < layers.starts[round + 1]; detector++) {
      const std::optional<size_t> time = layers.time_axis;
      const bool is_later = time && dem.coordinates[detector][*time] != dem.coordinates[start][*time];
      const Point point = time ? points.at(detector) : Point{};
      order.layer_of.push_back(is_later ? 1 : 0);
      sorted.emplace_back(parts.of_detector[detector], order.layer_of.back(), point.x, point.y, detector);
    }
    std::ranges::sort(sorted);
    for (const auto& [part, layer, x, y, detector] : sorted) {
      order.vertex_of[detector] = order.detectors.size();
      order.detectors.push_back(detector);
    }
  }
}

void order_edges(const Graph& graph, const Layers& layers, const WeightedGraph& weighted, RuleOrder& order) {
  order.index_of.resize(graph.edges.size());
  std::vector<std::pair<uint64_t, uint32_t>> sorted;
  for (uint32_t round = 0; round < layers.rounds(); round++) {
    sorted.clear();
    for (uint32_t index = order.edges.size(); index < graph.first_edge[layers.starts[round + 1]]; index++) {
      const GraphEdge& edge = graph.edges[index];
      // An edge to the boundary sorts as one from a vertex to itself, and so before that vertex's others.
      const auto [from, to] = std::minmax(order.vertex_of[edge.low],
                                          order.vertex_of[edge.high == kNoDetector ? edge.low : edge.high]);
      sorted.emplace_back(uint64_t{weighted.is_absent(index)} << 63 | uint64_t{from} << 32 | to, index);
    }
    std::ranges::sort(sorted);
    for (EdgeIndex place = 0; place < sorted.size(); place++) {
      order.edges.push_back(sorted[place].second);
      order.index_of[sorted[place].second] = place;
    }
    order.round_of.resize(order.edges.size(), round);
  }
}

}  // namespace

RuleOrder find_rule_order(const FlatDem& dem, const Graph& graph, const Layers& layers,
                          const WeightedGraph& weighted, const GraphParts& parts, const PointFinder& points) {
  RuleOrder order;
  order_detectors(dem, layers, parts, points, order);
  order_edges(graph, layers, weighted, order);
  return order;
}

}  // namespace seamgrid
