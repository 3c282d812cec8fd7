#pragma once

#include <vector>

#include "model/graph/weighted_graph.h"

namespace seamgrid {

struct GraphParts {
  std::vector<Part> of_detector;
  std::vector<Part> of_edge;  ///< That of its `low`.
  PartTraits traits;
};

/// Finds the heralds, and puts the other components that share the most errors in opposite parts. Those with
/// observables go second where they can, since the second part is guided by the first.
GraphParts find_parts(const Graph& graph, const WeightedGraph& weighted);

}  // namespace seamgrid
