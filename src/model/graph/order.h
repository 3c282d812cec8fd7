#pragma once

#include <vector>

#include "model/graph/parts.h"
#include "model/graph/points.h"

namespace seamgrid {

/// A flat model's detectors and edges in the rule's order. Each stays among those of its round.
struct RuleOrder {
  std::vector<uint32_t> detectors;  ///< By vertex.
  std::vector<uint32_t> vertex_of;  ///< By detector.
  std::vector<uint8_t> layer_of;    ///< By detector: see `RoundKind::layers`.
  std::vector<uint32_t> edges;      ///< The graph's, in edge order.
  std::vector<EdgeIndex> index_of;  ///< By edge of the graph: its number in its round.
  std::vector<uint32_t> round_of;   ///< By edge of the graph.
};

/// With coordinates, the order doesn't depend on how the user numbered a layer's detectors.
RuleOrder find_rule_order(const FlatDem& dem, const Graph& graph, const Layers& layers,
                          const WeightedGraph& weighted, const GraphParts& parts, const PointFinder& points);

}  // namespace seamgrid
