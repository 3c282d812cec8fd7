#include "model/graph/graph.h"

#include <algorithm>

#include "model/graph/buckets.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

struct SortedPiece {
  uint32_t rank;  ///< The upper end plus 1, which wraps to 0 for the boundary.
  uint32_t observables;
  double probability;
  uint32_t piece;

  // Sorting by probability makes the rounding independent of the order of the model's lines.
  bool operator<(const SortedPiece& other) const {
    return std::tie(rank, observables, probability) <
           std::tie(other.rank, other.observables, other.probability);
  }
};

/// `pieces` have the same detectors, and are sorted.
void add_edge(Graph& graph, uint32_t low, std::span<const SortedPiece> pieces) {
  GraphEdge edge{0, low, pieces[0].rank - 1, 0};
  double likeliest = -1;
  const size_t first_rival = graph.rivals.size();
  for (size_t at = 0; at < pieces.size();) {
    const uint32_t observables = pieces[at].observables;
    double chance = 0;
    for (; at < pieces.size() && pieces[at].observables == observables; at++) {
      chance = either(chance, pieces[at].probability);
    }
    if (chance > likeliest) edge.observables = observables;
    likeliest = std::max(likeliest, chance);
    edge.probability = either(edge.probability, chance);
    if (chance > 0 && chance < 1)
      graph.rivals.push_back({static_cast<uint32_t>(graph.edges.size()), observables, chance});
  }
  const auto is_none = [&](const GraphRival& rival) {
    return edge.probability == 0 || rival.observables == edge.observables;
  };
  graph.rivals.erase(std::remove_if(graph.rivals.begin() + first_rival, graph.rivals.end(), is_none),
                     graph.rivals.end());
  for (GraphRival& rival : std::span(graph.rivals).subspan(first_rival)) rival.beaten_by = likeliest;
  if (edge.probability == 0) return;
  for (const SortedPiece& piece : pieces) graph.edge_of_piece[piece.piece] = graph.edges.size();
  graph.edges.push_back(edge);
}

}  // namespace

uint32_t Graph::edge_between(uint32_t low, uint32_t high) const {
  const std::span<const GraphEdge> own = edges_from(low, low + 1);
  const auto found =
      std::ranges::lower_bound(own, high + 1, {}, [](const GraphEdge& edge) { return edge.high + 1; });
  return found != own.end() && found->high == high ? first_edge[low] + (found - own.begin()) : kNoEdge;
}

Graph merge_edges(const FlatDem& dem) {
  const Mechanisms& mechanisms = dem.mechanisms;
  struct PieceOf {
    uint32_t piece;
    uint32_t mechanism;
  };
  const Buckets<PieceOf> by_low(dem.detectors, [&](const auto& add) {
    for (uint32_t index = 0; index < mechanisms.all.size(); index++) {
      const Mechanism& error = mechanisms.all[index];
      for (uint32_t piece = error.first_piece; piece < error.first_piece + error.piece_count; piece++) {
        add(mechanisms.pieces[piece].low, PieceOf{piece, index});
      }
    }
  });

  Graph graph;
  graph.edge_of_piece.assign(mechanisms.pieces.size(), Graph::kNoEdge);
  std::vector<SortedPiece> sorted;
  for (uint32_t low = 0; low < dem.detectors; low++) {
    graph.first_edge.push_back(graph.edges.size());
    sorted.clear();
    for (const auto [index, mechanism] : by_low[low]) {
      const Piece& piece = mechanisms.pieces[index];
      sorted.push_back({piece.high + 1, piece.observables, mechanisms.all[mechanism].probability, index});
    }
    std::sort(sorted.begin(), sorted.end());
    for (auto begin = sorted.begin(); begin != sorted.end();) {
      const auto end =
          std::find_if(begin, sorted.end(), [&](const auto& piece) { return piece.rank != begin->rank; });
      add_edge(graph, low, {begin, end});
      begin = end;
    }
  }
  graph.first_edge.push_back(graph.edges.size());
  return graph;
}

}  // namespace seamgrid
