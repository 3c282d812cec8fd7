#include "model/graph/kinds.h"

#include <algorithm>
#include <cstdlib>
#include <map>
#include <numeric>

#include "base/hash.h"
#include "model/graph/guidance.h"
#include "model/graph/order.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

class KindBuilder {
 public:
  KindBuilder(const FlatDem& dem, const ObservableSets& observables, const Graph& graph, const Layers& layers,
              Edition edition, std::span<const uint32_t> twins, const std::vector<bool>& is_split)
      : graph_(graph),
        layers_(layers),
        points_(dem, layers),
        weighted_(weigh_graph(dem, observables, graph, layers, edition, is_split)),
        parts_(find_parts(graph, weighted_, dem.loop, twins)),
        order_(find_rule_order(dem, graph, layers, weighted_, parts_, points_)),
        guidance_(weighted_, parts_) {}

  /// Of the rounds built so far.
  ModelTraits traits() const { return {.parts = parts_.traits, .backer_reach = backer_reach_}; }

  uint64_t scale() const { return weighted_.scale.scale(); }
  bool may_change_later() const { return parts_.is_chained || points_.may_drift(); }
  const std::vector<bool>& is_split() const { return weighted_.is_split; }
  bool differs_from_former() const { return weighted_.differs_from_former; }

  /// All that affects a correction or a gap.
  KindArrays build(uint32_t round) {
    KindArrays kind{.first_backer = {0}};
    add_vertices(round, kind);
    kind.vertex_edges.resize(kind.detectors() + 1);
    const uint32_t end = graph_.first_edge[layers_.starts[round + 1]];
    for (uint32_t place = graph_.first_edge[layers_.starts[round]]; place < end; place++) {
      const uint32_t index = order_.edges[place];
      if (graph_.edges[index].probability > 0.5) kind.likely_edges.push_back(kind.edges.size());
      kind.edges.push_back(edge_of(round, index));
      if (weighted_.is_absent(index)) {
        kind.absent_weights.push_back(weighted_.weights[index]);
      } else {
        kind.vertex_edges[kind.vertex_of[kind.edges.back().from] + 1]++;
        add_guidance(index, kind);
        add_rivals(index, kind);
      }
    }
    std::partial_sum(kind.vertex_edges.begin(), kind.vertex_edges.end(), kind.vertex_edges.begin());
    return kind;
  }

  /// Adds what only guides layouts and plans.
  void add_hints(uint32_t round, KindArrays& kind) const {
    kind.points = points_.place(round, kind);
    kind.defect_chances = defect_chances(round);
  }

  std::vector<EdgeIndex> random_edges(uint32_t round, const KindArrays& kind) const {
    const uint32_t first = graph_.first_edge[layers_.starts[round]];
    std::vector<EdgeIndex> found;
    for (EdgeIndex e = 0; e < kind.guided_weights.size(); e++) {
      if (kind.edges[e].weight != kMinWeight) continue;
      const double lone = weighted_.lone_chances[order_.edges[first + e]];
      if (lone > 0 && weighted_.scale.weight(lone) == kMinWeight) found.push_back(e);
    }
    return found;
  }

 private:
  void add_vertices(uint32_t round, KindArrays& kind) const {
    const uint32_t start = layers_.starts[round];
    kind.part_starts.resize(kPartCount + 1);
    for (uint32_t at = start; at < layers_.starts[round + 1]; at++) {
      kind.detector_of.push_back(order_.detectors[at] - start);
      kind.vertex_of.push_back(order_.vertex_of[at] - start);
      kind.layers.push_back(order_.layer_of[at]);
      kind.part_starts[index_of(parts_.of_detector[at]) + 1]++;
    }
    std::partial_sum(kind.part_starts.begin(), kind.part_starts.end(), kind.part_starts.begin());
  }

  Edge edge_of(uint32_t round, uint32_t index) const {
    const uint32_t start = layers_.starts[round];
    const uint32_t end = layers_.starts[round + 1];
    auto [probability, from, to, observables] = graph_.edges[index];
    const Far far = to == kNoDetector ? Far::kBoundary : to < end ? Far::kSameRound : Far::kNextRound;
    if (far == Far::kSameRound && order_.vertex_of[to] < order_.vertex_of[from]) std::swap(from, to);
    return {.from = from - start,
            .to = far == Far::kBoundary ? 0 : to - (far == Far::kSameRound ? start : end),
            .observables = observables,
            .far = far,
            .weight = static_cast<Weight>(weighted_.is_absent(index) ? 0 : weighted_.weights[index]),
            .part = parts_.of_detector[from]};
  }

  void add_guidance(uint32_t index, KindArrays& kind) {
    const EdgeGuidance& found = guidance_.find(index);
    kind.guided_weights.push_back(found.start_weights);
    for (const auto& [backer, offer, shared] : found.offers) {
      const int32_t offset = order_.round_of[backer] - order_.round_of[index];
      kind.backers.push_back({order_.index_of[backer], offset, offer});
      backer_reach_ = std::max<uint32_t>(backer_reach_, std::abs(offset));
    }
    std::ranges::sort(std::span(kind.backers).subspan(kind.first_backer.back()), {},
                      [](const Backer& backer) { return std::pair(+backer.round_offset, backer.edge); });
    kind.first_backer.push_back(kind.backers.size());
  }

  void add_rivals(uint32_t index, KindArrays& kind) const {
    for (const GraphRival& rival : std::ranges::equal_range(graph_.rivals, index, {}, &GraphRival::edge)) {
      if (cost_of(rival.probability) > kRareCost) continue;
      kind.rivals.push_back({static_cast<EdgeIndex>(kind.edges.size() - 1), rival.observables,
                             std::min<uint32_t>(weighted_.scale.weight(rival.probability), kMaxWeight)});
    }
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

  const Graph& graph_;
  const Layers& layers_;
  const PointFinder points_;
  const WeightedGraph weighted_;
  const GraphParts parts_;
  const RuleOrder order_;
  GuidanceFinder guidance_;
  uint32_t backer_reach_ = 0;
};

/// The bytes of those arrays that the others, hints aside, follow from.
auto decoding_arrays(const KindArrays& kind) {
  return std::array{raw_bytes(kind.edges),          raw_bytes(kind.likely_edges),
                    raw_bytes(kind.detector_of),    raw_bytes(kind.part_starts),
                    raw_bytes(kind.layers),         raw_bytes(kind.guided_weights),
                    raw_bytes(kind.first_backer),   raw_bytes(kind.backers),
                    raw_bytes(kind.absent_weights), raw_bytes(kind.rivals)};
}

}  // namespace

Kinds find_kinds(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                 const Layers& layers, Edition edition, std::span<const uint32_t> twins,
                 const std::vector<bool>& is_split) {
  KindBuilder builder(dem, observables, graph, layers, edition, twins, is_split);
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
      builder.add_hints(round, kind);
      kinds.random_edges.push_back(builder.random_edges(round, kind));
      kinds.distinct.push_back(std::move(kind));
    }
    kinds.of_round.push_back(same->second);
  }
  kinds.traits = builder.traits();
  kinds.scale = builder.scale();
  kinds.is_split = builder.is_split();
  kinds.may_change_later = builder.may_change_later();
  kinds.differs_from_former = builder.differs_from_former();
  return kinds;
}

}  // namespace seamgrid
