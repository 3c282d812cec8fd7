#pragma once

#include <vector>

#include "model/graph/weighted_graph.h"

namespace seamgrid {

struct GraphParts {
  std::vector<Part> of_detector;
  std::vector<Part> of_edge;  ///< That of its `low`.
  PartTraits traits;
  /// Components that start in different passes of the shortened loop share errors. Each one's part then
  /// depends on those before it, in a pattern that a few passes may not show.
  bool is_chained = false;
};

/// Finds the heralds, and puts the other components that share the most errors in opposite parts. Those with
/// observables go second where they can, since the second part is guided by the first. `twins` is empty, or
/// gives each detector one whose part it shares if it can.
GraphParts find_parts(const Graph& graph, const WeightedGraph& weighted,
                      const std::optional<ShortenedLoop>& loop, std::span<const uint32_t> twins = {});

}  // namespace seamgrid
