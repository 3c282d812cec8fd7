#include "device/result_edges.h"

#include "base/error.h"
#include "decode/syndrome_check.h"
#include "device/step.h"

namespace seamgrid::device {

ResultEdges::ResultEdges(const Model& model, const EdgeChances& chances, Round shot_length)
    : model_(model), chances_(chances), length_(shot_length) {
  for (Round round = 0; round < length_; round++) starts_.push_back(model.first_detector(round, length_));
}

const RoundChances& ResultEdges::chances(Round round) const {
  // Their head and tail may be longer than the model's, and so overlap in a short shot.
  const Folding& folding = chances_.folding;
  const Round left = length_ - round;
  const bool is_tail = left <= std::min(model_.folding().tail, folding.slots());
  const RoundChances& found =
      chances_.by_slot.at(is_tail ? folding.slots() - left : folding.slot(round, length_));
  const RoundKind& kind = model_.kind(round, length_);
  if (found.of_edges.size() != kind.first_absent() || found.of_backers.size() != kind.backers.size() ||
      found.of_rivals.size() != kind.rivals.size())
    throw Error("its model wasn't compiled from the error model that is given for soft readout");
  return found;
}

Round ResultEdges::round_of(uint32_t detector) const {
  return std::ranges::upper_bound(starts_, detector) - starts_.begin() - 1;
}

std::optional<SlabEdge> ResultEdges::edge_between(uint32_t low, uint32_t high) const {
  const Round round = round_of(low);
  const Round far_round = high == kNoDetector ? round : round_of(high);
  if (far_round > round + 1) return std::nullopt;
  const Far far = high == kNoDetector  ? Far::kBoundary
                  : far_round == round ? Far::kSameRound
                                       : Far::kNextRound;
  const RoundKind& kind = model_.kind(round, length_);
  DetectorIndex own = low - starts_[round];
  DetectorIndex other = far == Far::kBoundary ? 0 : high - starts_[far_round];
  if (far == Far::kSameRound && kind.vertex_of[other] < kind.vertex_of[own]) std::swap(own, other);
  const VertexIndex vertex = kind.vertex_of[own];
  for (EdgeIndex e = kind.vertex_edges[vertex]; e < kind.vertex_edges[vertex + 1]; e++) {
    if (kind.edges[e].far == far && kind.edges[e].to == other)
      return SlabEdge{static_cast<uint32_t>(round), e};
  }
  return std::nullopt;
}

ResultEdges::Found ResultEdges::as_edges(std::span<const Ends> pieces, uint32_t first,
                                         const Misreading& result) const {
  Words unexplained(model_.observables(0).size());
  for (const uint32_t k : result.observables) flip(unexplained, k);
  std::vector<SlabEdge> edges;
  for (const auto [low, high] : pieces) {
    const std::optional<SlabEdge> edge = edge_between(first + low, high == kNoDetector ? high : first + high);
    if (!edge) return {};
    flip_observable_set(model_, model_.kind(edge->round, length_).edges[edge->edge].observables, unexplained);
    edges.push_back(*edge);
  }
  return {edges, unexplained};
}

EdgeChoice ResultEdges::choice_of(SlabEdge edge) const {
  const RoundKind& kind = model_.kind(edge.round, length_);
  const RoundChances& own = chances(edge.round);
  const Words none(model_.observables(0).size());
  EdgeChoice choice{edge.edge, {{none, own.of_edges[edge.edge][0]}}};
  for (const Rival& rival : std::ranges::equal_range(kind.rivals, edge.edge, {}, &Rival::edge)) {
    choice.options.push_back({none});
    for (const uint32_t set : {rival.observables, kind.edges[edge.edge].observables})
      flip_observable_set(model_, set, choice.options.back().flips);
    std::tie(choice.options[0].rest, choice.options.back().rest) = own.of_rivals[&rival - kind.rivals.data()];
  }
  return choice;
}

ResultEdges::Found ResultEdges::find(const Misreading& result) const {
  std::vector<uint32_t> detectors = result.detectors;
  if (detectors.empty()) return {};
  std::vector<Found> ways(1);
  if (detectors.size() <= 2) {
    const Ends whole{detectors[0], detectors.size() == 2 ? detectors[1] : kNoDetector};
    ways[0] = as_edges({&whole, 1}, 0, result);
  }
  const Round round = round_of(detectors[0]);
  for (uint32_t& detector : detectors) detector -= starts_[round];
  const auto& splits = chances(round).splits;
  if (const auto found = splits.find(detectors); found != splits.end()) {
    for (const auto& [chance, pieces] : found->second)
      ways.push_back(as_edges(pieces, starts_[round], result));
  }
  for (const Found& way : ways) {
    if (!way.edges.empty() && std::ranges::equal(way.flips, model_.observables(0))) return way;
  }
  for (Found& way : ways) {
    for (SlabEdge& edge : way.edges) {
      if (std::ranges::count(choice_of(edge).options, way.flips, &EdgeChoice::Option::flips) == 0) continue;
      std::swap(edge, way.edges[0]);
      return way;
    }
  }
  return result.chance == 0 ? ways[0] : Found{};
}

}  // namespace seamgrid::device
