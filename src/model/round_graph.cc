#include "model/round_graph.h"

namespace seamgrid {

RoundGraph::RoundGraph(uint32_t detectors, std::span<const Edge> edges)
    : neighbours_(detectors, [&](const auto& add) {
        for (const Edge& edge : edges) {
          if (edge.far != Far::kSameRound || edge.weight == 0) continue;
          add(edge.from, edge.to);
          add(edge.to, edge.from);
        }
      }) {}

std::vector<DetectorIndex> RoundGraph::spread(std::vector<DetectorIndex> sources,
                                              std::span<uint32_t> hops) const {
  for (size_t next = 0; next < sources.size(); next++) {
    const DetectorIndex detector = sources[next];
    for (const DetectorIndex neighbour : neighbours_[detector]) {
      if (hops[neighbour] != kUnreached) continue;
      hops[neighbour] = hops[detector] + 1;
      sources.push_back(neighbour);
    }
  }
  return sources;
}

}  // namespace seamgrid
