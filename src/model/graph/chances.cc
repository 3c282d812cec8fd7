#include "model/graph/chances.h"

#include "model/graph/guidance.h"
#include "model/graph/order.h"

namespace seamgrid {

EdgeChances find_chances(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                         const Layers& layers, const Folding& folding) {
  const WeightedGraph weighted = weigh_graph(dem, observables, graph, layers, Edition::kCurrent);
  const GraphParts parts = find_parts(graph, weighted, dem.loop);
  const RuleOrder order = find_rule_order(dem, graph, layers, weighted, parts, PointFinder(dem, layers));
  GuidanceFinder guidance(weighted, parts);
  EdgeChances chances{weighted.scale, folding};
  for (uint32_t slot = 0; slot < folding.slots(); slot++) {
    const uint32_t round =
        slot < folding.head + folding.period ? slot : layers.rounds() - (folding.slots() - slot);
    std::vector<StartChances>& own = chances.by_slot.emplace_back();
    const uint32_t end = graph.first_edge[layers.starts[round + 1]];
    for (uint32_t place = graph.first_edge[layers.starts[round]]; place < end; place++) {
      const uint32_t edge = order.edges[place];
      if (!weighted.is_absent(edge)) own.push_back(guidance.find(edge).start_chances);
    }
  }
  return chances;
}

}  // namespace seamgrid
