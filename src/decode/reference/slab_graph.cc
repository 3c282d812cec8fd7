#include "decode/reference/slab_graph.h"

#include <algorithm>

namespace seamgrid::reference {

SlabGraph::SlabGraph(const Model& model, const Slab& slab) : model_(model), slab_(slab) {
  for (int64_t round = 0; round < rounds(); round++) first_.push_back(first_.back() + kind(round).detectors);
  for (int64_t round = slab.begin == 0 ? 0 : -1; round < rounds(); round++) {
    const auto [entry, is_new] = touching_.try_emplace(&kind(round));
    if (!is_new) continue;
    auto& [in_round, in_next_round] = entry->second;
    in_round.resize(kind(round).detectors);
    for (EdgeIndex index = 0; index < kind(round).edges.size(); index++) {
      const Edge& edge = kind(round).edges[index];
      in_round[edge.from].push_back(index);
      if (edge.far == Far::kSameRound) in_round[edge.to].push_back(index);
      if (edge.far != Far::kNextRound) continue;
      if (in_next_round.size() <= edge.to) in_next_round.resize(edge.to + 1);
      in_next_round[edge.to].push_back(index);
    }
  }
}

template <class Visit>
void SlabGraph::for_each_edge(Vertex v, const Visit& visit) const {
  const int64_t round = std::ranges::upper_bound(first_, v) - first_.begin() - 1;
  const DetectorIndex detector = v - first_[round];
  if (slab_.begin + round != 0) {
    const RoundKind& before = kind(round - 1);
    const auto& arriving = touching_.at(&before).in_next_round;
    if (detector < arriving.size()) {
      for (const EdgeIndex index : arriving[detector]) visit(round - 1, index, before.edges[index]);
    }
  }
  const RoundKind& own = kind(round);
  for (const EdgeIndex index : touching_.at(&own).in_round[detector]) visit(round, index, own.edges[index]);
}

std::vector<Link> SlabGraph::links(Vertex v) const {
  std::vector<Link> found;
  found.reserve(kMaxPairingNeighbours);
  for_each_edge(v, [&](int64_t round, EdgeIndex index, const Edge& edge) {
    const int64_t far_round = edge.far == Far::kNextRound ? round + 1 : round;
    if (slab_.sides == Sides::kClosed && (round < 0 || far_round == rounds())) return;
    found.push_back({round, index, vertex(round, edge.from),
                     edge.far == Far::kBoundary ? boundary() : vertex(far_round, edge.to), edge.weight});
  });
  return found;
}

size_t SlabGraph::neighbours(Vertex v) const {
  size_t count = 0;
  for_each_edge(v, [&](int64_t, EdgeIndex, const Edge& edge) {
    count += edge.weight != 0 && edge.far != Far::kBoundary ? 1 : 0;
  });
  return count;
}

}  // namespace seamgrid::reference
