#include "model/graph/weighted_graph.h"

#include <algorithm>

#include "base/error.h"
#include "model/graph/splits.h"
#include "model/limits.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

/// Finds the edges that an error counts as.
class PieceFinder {
 public:
  PieceFinder(const ObservableSets& observables, const Graph& graph, std::vector<bool> is_split)
      : observables_(observables), graph_(graph), is_split_(std::move(is_split)) {}

  /// Valid until the next call.
  std::span<const uint32_t> edges_of(const Mechanism& error) {
    edges_.clear();
    for (const uint32_t edge :
         std::span(graph_.edge_of_piece).subspan(error.first_piece, error.piece_count)) {
      if (edge == Graph::kNoEdge) continue;
      if (is_split_[edge]) {
        toggle(graph_.edge_between(graph_.edges[edge].low, kNoDetector));
        toggle(graph_.edge_between(graph_.edges[edge].high, kNoDetector));
      } else {
        toggle(edge);
      }
    }
    if (edges_.size() > 1 && error.probability <= 0.5) rejoin();
    return edges_;
  }

 private:
  void toggle(uint32_t edge) {
    if (std::erase(edges_, edge) == 0) edges_.push_back(edge);
  }

  /// Stim writes some errors as two pieces to the boundary, though one edge joins their detectors.
  void rejoin() {
    const auto ends_in_boundary = [&](size_t at) { return graph_.edges[edges_[at]].high == kNoDetector; };
    for (size_t first = 0; first < edges_.size(); first++) {
      for (size_t second = first + 1; second < edges_.size() && ends_in_boundary(first); second++) {
        if (!ends_in_boundary(second)) continue;
        const uint32_t joined = edge_for(graph_.edges[edges_[first]], graph_.edges[edges_[second]]);
        if (joined == Graph::kNoEdge || std::ranges::count(edges_, joined) != 0) continue;
        edges_[first] = joined;
        edges_.erase(edges_.begin() + second);
      }
    }
  }

  /// The edge that may stand for two edges to the boundary, or kNoEdge.
  uint32_t edge_for(const GraphEdge& a, const GraphEdge& b) const {
    const uint32_t index = graph_.edge_between(std::min(a.low, b.low), std::max(a.low, b.low));
    if (index == Graph::kNoEdge || is_split_[index]) return Graph::kNoEdge;
    const GraphEdge& edge = graph_.edges[index];
    const bool fits = edge.probability < 1 && cost_of(edge.probability) <= kRareCost &&
                      observables_.sum_is(a.observables, b.observables, edge.observables);
    return fits ? index : Graph::kNoEdge;
  }

  const ObservableSets& observables_;
  const Graph& graph_;
  std::vector<bool> is_split_;
  std::vector<uint32_t> edges_;
};

void check_pairs_of_pieces(const Mechanisms& mechanisms) {
  uint64_t pairs = 0;
  for (const Mechanism& error : mechanisms.all)
    pairs += uint64_t{error.piece_count} * (error.piece_count - 1);
  if (pairs > kMaxPiecePairs)
    throw Error("the model's errors have more than {} pairs of pieces, the limit", kMaxPiecePairs);
}

void add_error(WeightedGraph& weighted, double chance, std::span<const uint32_t> edges) {
  for (const uint32_t edge : edges) weighted.chances[edge] = either(weighted.chances[edge], chance);
  if (edges.size() == 1) {
    weighted.lone_chances[edges[0]] = either(weighted.lone_chances[edges[0]], chance);
  } else if (!edges.empty() && chance != 0) {
    const uint32_t begin = weighted.pieces.size();
    weighted.pieces.insert(weighted.pieces.end(), edges.begin(), edges.end());
    weighted.joint_errors.push_back({chance, begin, static_cast<uint32_t>(weighted.pieces.size())});
  }
}

void drop_absent_pieces(WeightedGraph& weighted) {
  const auto pieces = weighted.pieces.begin();
  for (JointError& error : weighted.joint_errors) {
    error.end = std::remove_if(pieces + error.begin, pieces + error.end,
                               [&](uint32_t edge) { return weighted.is_absent(edge); }) -
                pieces;
  }
}

}  // namespace

WeightedGraph weigh_graph(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                          const Layers& layers, Edition edition, const std::vector<bool>& is_split) {
  check_pairs_of_pieces(dem.mechanisms);
  const size_t edges = graph.edges.size();
  WeightedGraph weighted{.chances = std::vector<double>(edges), .lone_chances = std::vector<double>(edges)};
  weighted.joint_errors.reserve(dem.mechanisms.all.size());
  weighted.pieces.reserve(dem.mechanisms.pieces.size());
  weighted.is_split = is_split.empty() ? find_split_edges(dem, observables, graph, layers) : is_split;
  PieceFinder finder(observables, graph, weighted.is_split);
  for (const Mechanism& error : dem.mechanisms.all)
    add_error(weighted, std::min(error.probability, 1 - error.probability), finder.edges_of(error));

  weighted.is_counted = find_counted_edges(graph, layers, weighted.chances);
  const WeightScale former(weighted.chances, weighted.is_counted);
  weighted.scale = edition == Edition::kFormer
                       ? former
                       : former.among_erasures(graph, weighted.chances, weighted.is_counted);
  weighted.differs_from_former = weighted.scale != former;
  weighted.weights.reserve(edges);
  for (size_t edge = 0; edge < edges; edge++) {
    // An edge whose errors all went to other edges keeps its weight, for the last resort.
    const double chance =
        weighted.chances[edge] != 0 ? weighted.chances[edge] : graph.edges[edge].probability;
    weighted.weights.push_back(chance == 1 ? 0 : weighted.scale.weight(chance));
  }
  drop_absent_pieces(weighted);
  return weighted;
}

}  // namespace seamgrid
