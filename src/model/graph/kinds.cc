#include "model/graph/kinds.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/hash.h"
#include "model/graph/points.h"
#include "model/graph/weights.h"
#include "model/limits.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

class KindBuilder {
 public:
  KindBuilder(const FlatDem& dem, const Graph& graph, const Layers& layers)
      : mechanisms_(dem.mechanisms), graph_(graph), layers_(layers), scale_(graph, layers) {
    weights_.reserve(graph.edges.size());
    for (const GraphEdge& edge : graph.edges) weights_.push_back(scale_.weight(edge.probability));
  }

  /// All that affects a correction.
  KindArrays build(uint32_t round) {
    const uint32_t start = layers_.starts[round];
    const uint32_t end = layers_.starts[round + 1];
    const uint32_t first = first_edge_of(round);
    KindArrays kind;
    for (uint32_t detector = start; detector <= end; detector++) {
      kind.first_edge.push_back(graph_.first_edge[detector] - first);
    }
    kind.first_partner.push_back(0);
    for (uint32_t index = first; index < first_edge_of(round + 1); index++) {
      const GraphEdge& edge = graph_.edges[index];
      const Far far = edge.high == kNoDetector ? Far::kBoundary
                      : edge.high < end        ? Far::kSameRound
                                               : Far::kNextRound;
      const uint32_t to = far == Far::kBoundary ? 0 : edge.high - (far == Far::kSameRound ? start : end);
      kind.edges.push_back({edge.low - start, to, edge.observables, far, weights_[index]});
      if (edge.probability > 0.5) kind.likely_edges.push_back(index - first);
      add_partners(round, index, kind.partners);
      kind.first_partner.push_back(kind.partners.size());
    }
    return kind;
  }

  std::vector<float> defect_chances(uint32_t round) const {
    const uint32_t start = layers_.starts[round];
    const uint32_t end = layers_.starts[round + 1];
    std::vector<double> chances(end - start);
    for (const GraphEdge& edge : graph_.edges_from(layers_.starts[std::max(round, 1U) - 1], end)) {
      // Decoders see the defects that are left once likely edges are assumed.
      const double surprise = std::min(edge.probability, 1 - edge.probability);
      for (const uint32_t detector : {edge.low, edge.high}) {
        if (detector >= start && detector < end)
          chances[detector - start] = either(chances[detector - start], surprise);
      }
    }
    std::vector<float> coarse(chances.size());
    std::ranges::transform(chances, coarse.begin(), [](double chance) { return coarsen(chance, 10); });
    return coarse;
  }

 private:
  /// Rounds past the last have no edges.
  uint32_t first_edge_of(uint32_t round) const {
    return graph_.first_edge[layers_.starts[std::min(round, layers_.rounds())]];
  }

  void add_partners(uint32_t round, uint32_t index, std::vector<Partner>& partners) {
    const GraphEdge& edge = graph_.edges[index];
    if (edge.probability > 0.5) return;
    const uint32_t lowest = first_edge_of(std::max(round, 1U) - 1);
    const uint32_t limit = first_edge_of(round + 2);
    shared_.clear();
    for (const uint32_t cause : std::span(graph_.causes).subspan(edge.first_cause, edge.cause_count)) {
      const Mechanism& error = mechanisms_.all[cause];
      for (const uint32_t other :
           std::span(graph_.edge_of_piece).subspan(error.first_piece, error.piece_count)) {
        if (other != index && other >= lowest && other < limit)
          shared_.emplace_back(other, error.probability);
      }
    }
    work_ += shared_.size();
    if (work_ > kMaxPartners)
      throw Error("the model's errors have more than {} pairs of pieces, the limit", kMaxPartners);
    std::ranges::sort(shared_);
    for (size_t at = 0; at < shared_.size();) {
      const uint32_t other = shared_[at].first;
      double together = 0;
      for (; at < shared_.size() && shared_[at].first == other; at++)
        together = either(together, shared_[at].second);
      if (together == 0 || graph_.edges[other].probability > 0.5) continue;
      const Weight weight = scale_.weight(std::min(0.5, together / edge.probability));
      if (weight >= weights_[other]) continue;
      const int8_t offset = other < first_edge_of(round) ? -1 : other < first_edge_of(round + 1) ? 0 : 1;
      partners.push_back({other - first_edge_of(round + offset), offset, weight});
    }
  }

  const Mechanisms& mechanisms_;
  const Graph& graph_;
  const Layers& layers_;
  WeightScale scale_;
  std::vector<Weight> weights_;                      ///< By edge of the graph.
  std::vector<std::pair<uint32_t, double>> shared_;  ///< Edges that share an error with one, and its chance.
  uint64_t work_ = 0;
};

auto decoding_arrays(const KindArrays& kind) {
  return std::array{raw_bytes(kind.edges), raw_bytes(kind.first_edge), raw_bytes(kind.likely_edges),
                    raw_bytes(kind.first_partner), raw_bytes(kind.partners)};
}

}  // namespace

Kinds find_kinds(const FlatDem& dem, const Graph& graph, const Layers& layers) {
  KindBuilder builder(dem, graph, layers);
  const PointFinder point_finder(dem, layers);
  Kinds kinds;
  std::multimap<uint64_t, uint32_t> by_checksum;
  for (uint32_t round = 0; round < layers.rounds(); round++) {
    KindArrays kind = builder.build(round);
    uint64_t sum = 0;
    for (const ByteView bytes : decoding_arrays(kind)) sum = checksum(bytes, sum);
    const auto [begin, end] = by_checksum.equal_range(sum);
    auto same = std::find_if(begin, end, [&](const auto& entry) {
      return std::ranges::equal(decoding_arrays(kind), decoding_arrays(kinds.distinct[entry.second]), {},
                                text_of, text_of);
    });
    if (same == end) {
      same = by_checksum.emplace(sum, kinds.distinct.size());
      kind.points = point_finder.place(round, kind);
      kind.defect_chances = builder.defect_chances(round);
      kinds.distinct.push_back(std::move(kind));
    }
    kinds.of_round.push_back(same->second);
  }
  return kinds;
}

}  // namespace seamgrid
