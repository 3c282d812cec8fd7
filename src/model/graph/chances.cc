#include "model/graph/chances.h"

#include <algorithm>

#include "model/graph/guidance.h"
#include "model/graph/order.h"

namespace seamgrid {
namespace {

void add_edge(EdgeGuidance edge, const RuleOrder& order, RoundChances& round) {
  round.of_edges.push_back(edge.start_chances);
  std::ranges::sort(edge.offers, {}, [&](const EdgeGuidance::Offer& offer) {
    return std::pair(order.round_of[offer.backer], order.index_of[offer.backer]);
  });
  for (const EdgeGuidance::Offer& offer : edge.offers) round.of_backers.push_back(offer.shared);
}

void add_rivals(const Graph& graph, uint32_t edge, RoundChances& round) {
  for (const GraphRival& rival : std::ranges::equal_range(graph.rivals, edge, {}, &GraphRival::edge)) {
    if (cost_of(rival.probability) <= kRareCost)
      round.of_rivals.emplace_back(rival.beaten_by, rival.probability);
  }
}

/// `start` is the first detector of the round of the error's first edge.
void add_split(const Graph& graph, std::span<const uint32_t> edges, double chance, uint32_t start,
               RoundChances& round) {
  SplitError split{chance};
  std::vector<uint32_t> detectors;
  for (const uint32_t index : edges) {
    const GraphEdge& edge = graph.edges[index];
    const Ends ends{edge.low - start, edge.high == kNoDetector ? kNoDetector : edge.high - start};
    split.pieces.push_back(ends);
    detectors.push_back(ends.low);
    if (ends.high != kNoDetector) detectors.push_back(ends.high);
  }
  std::ranges::sort(detectors);
  if (std::ranges::adjacent_find(detectors) != detectors.end()) return;
  std::ranges::sort(split.pieces);
  std::vector<SplitError>& alike = round.splits[detectors];
  alike.insert(std::ranges::upper_bound(alike, split, std::greater()), split);
}

}  // namespace

EdgeChances find_chances(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                         const Layers& layers, const Folding& folding) {
  const WeightedGraph weighted = weigh_graph(dem, observables, graph, layers, Edition::kCurrent);
  const GraphParts parts = find_parts(graph, weighted, dem.loop);
  const RuleOrder order = find_rule_order(dem, graph, layers, weighted, parts, PointFinder(dem, layers));
  GuidanceFinder guidance(weighted, parts);
  EdgeChances chances{weighted.scale, folding, std::vector<RoundChances>(folding.slots())};
  std::vector<RoundChances*> by_round(layers.rounds());
  for (uint32_t slot = 0; slot < folding.slots(); slot++) {
    const uint32_t round =
        slot < folding.head + folding.period ? slot : layers.rounds() - (folding.slots() - slot);
    RoundChances& own = *(by_round[round] = &chances.by_slot[slot]);
    const uint32_t end = graph.first_edge[layers.starts[round + 1]];
    for (uint32_t place = graph.first_edge[layers.starts[round]]; place < end; place++) {
      const uint32_t edge = order.edges[place];
      if (weighted.is_absent(edge)) continue;
      add_edge(guidance.find(edge), order, own);
      add_rivals(graph, edge, own);
    }
  }
  for (const JointError& error : weighted.joint_errors) {
    const std::span<const uint32_t> edges = weighted.pieces_of(error);
    if (edges.size() < 2) continue;
    const uint32_t round = order.round_of[std::ranges::min(edges)];
    if (by_round[round] != nullptr)
      add_split(graph, edges, error.chance, layers.starts[round], *by_round[round]);
  }
  return chances;
}

}  // namespace seamgrid
