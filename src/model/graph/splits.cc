#include "model/graph/splits.h"

#include <algorithm>
#include <set>

#include "base/disjoint_sets.h"
#include "model/graph/weights.h"

namespace seamgrid {
namespace {

/// Whether its ends' edges to the boundary do the same, and are not much rarer.
bool is_loose(const GraphEdge& edge, const Graph& graph, const ObservableSets& observables) {
  constexpr double kRarer = 8;
  const uint32_t low = graph.edge_between(edge.low, kNoDetector);
  const uint32_t high = low == Graph::kNoEdge ? low : graph.edge_between(edge.high, kNoDetector);
  if (high == Graph::kNoEdge) return false;
  const GraphEdge& a = graph.edges[low];
  const GraphEdge& b = graph.edges[high];
  return edge.probability < kRarer * std::min(a.probability, b.probability) &&
         std::max({a.probability, b.probability, edge.probability}) <= 0.5 &&
         observables.sum_is(a.observables, b.observables, edge.observables);
}

/// The detectors, in sets that edges which aren't rare connect.
class Sides {
 public:
  Sides(const Graph& graph, const ObservableSets& observables) : graph_(graph), sets_(graph.detectors()) {
    for (uint32_t index = 0; index < graph.edges.size(); index++) {
      const GraphEdge& edge = graph.edges[index];
      if (edge.high == kNoDetector || sets_.root(edge.low) == sets_.root(edge.high)) continue;
      if (edge.probability == 1 || cost_of(edge.probability) > kRareCost) continue;
      if (is_loose(edge, graph, observables)) {
        loose_.push_back(index);
      } else {
        sets_.join(edge.low, edge.high);
      }
    }
    drop_inner_edges();
  }

  /// The loose edges between two sets.
  std::span<const uint32_t> loose() const { return loose_; }

  std::pair<uint32_t, uint32_t> sides_of(uint32_t a, uint32_t b) {
    return std::minmax({sets_.root(a), sets_.root(b)});
  }

  /// Joins sets by loose edges, cheapest first, but never two that each have over a quarter of the edges.
  void join_small_sets(const std::vector<bool>& is_counted) {
    std::vector<uint64_t> sizes(graph_.detectors());
    uint64_t all = 0;
    for (uint32_t index = 0; index < graph_.edges.size(); index++) {
      sizes[sets_.root(graph_.edges[index].low)] += is_counted[index] ? 1 : 0;
      all += is_counted[index] ? 1 : 0;
    }
    std::vector<std::pair<uint32_t, uint32_t>> by_cost;
    by_cost.reserve(loose_.size());
    for (const uint32_t index : loose_) by_cost.emplace_back(cost_of(graph_.edges[index].probability), index);
    std::ranges::sort(by_cost);
    for (const auto& [cost, index] : by_cost) {
      const auto [a, b] = sides_of(graph_.edges[index].low, graph_.edges[index].high);
      if (a != b && 4 * std::min(sizes[a], sizes[b]) <= all) sizes[sets_.join(a, b)] = sizes[a] + sizes[b];
    }
    drop_inner_edges();
  }

 private:
  void drop_inner_edges() {
    std::erase_if(loose_, [&](uint32_t index) {
      return sets_.root(graph_.edges[index].low) == sets_.root(graph_.edges[index].high);
    });
  }

  const Graph& graph_;
  DisjointSets sets_;
  std::vector<uint32_t> loose_;
};

/// Whether the errors with a piece on each side of some loose edge are likelier than the loose edges.
bool gains_by_splitting(Sides& sides, const FlatDem& dem, const Graph& graph,
                        const std::vector<bool>& is_counted) {
  std::set<std::pair<uint32_t, uint32_t>> touching;
  double between = 0;
  for (const uint32_t index : sides.loose()) {
    const GraphEdge& edge = graph.edges[index];
    touching.insert(sides.sides_of(edge.low, edge.high));
    between += is_counted[index] ? edge.probability : 0;
  }
  double shared = 0;
  for (const Mechanism& error : dem.mechanisms.all) {
    const uint32_t first = graph.edge_of_piece[error.first_piece];
    if (first == Graph::kNoEdge || !is_counted[first]) continue;
    const std::span<const Piece> pieces = dem.mechanisms.pieces_of(error);
    const auto has_piece_across = [&](const Piece& a) {
      return std::ranges::any_of(
          pieces, [&](const Piece& b) { return touching.contains(sides.sides_of(a.low, b.low)); });
    };
    if (std::ranges::any_of(pieces, has_piece_across)) shared += error.probability;
  }
  return shared > between;
}

}  // namespace

std::vector<bool> find_split_edges(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                                   const Layers& layers) {
  std::vector<bool> is_split(graph.edges.size());
  Sides sides(graph, observables);
  if (sides.loose().empty()) return is_split;
  std::vector<double> chances(graph.edges.size());
  std::ranges::transform(graph.edges, chances.begin(), &GraphEdge::probability);
  const std::vector<bool> is_counted = find_counted_edges(graph, layers, chances);
  sides.join_small_sets(is_counted);
  if (sides.loose().empty() || !gains_by_splitting(sides, dem, graph, is_counted)) return is_split;
  for (const uint32_t index : sides.loose()) is_split[index] = true;
  return is_split;
}

}  // namespace seamgrid
