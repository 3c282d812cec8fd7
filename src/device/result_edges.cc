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
  if (found.of_edges.size() != kind.first_absent() || found.of_backers.size() != kind.backers.size())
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

std::vector<SlabEdge> ResultEdges::as_edges(std::span<const Ends> pieces, uint32_t first,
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
  if (!std::ranges::equal(unexplained, model_.observables(0))) edges.clear();
  return edges;
}

std::vector<SlabEdge> ResultEdges::find(const Misreading& result) const {
  std::vector<uint32_t> detectors = result.detectors;
  if (detectors.empty()) return {};
  if (detectors.size() <= 2) {
    const Ends whole{detectors[0], detectors.size() == 2 ? detectors[1] : kNoDetector};
    if (std::vector<SlabEdge> edges = as_edges({&whole, 1}, 0, result); !edges.empty()) return edges;
  }
  const Round round = round_of(detectors[0]);
  for (uint32_t& detector : detectors) detector -= starts_[round];
  const auto& splits = chances(round).splits;
  const auto found = splits.find(detectors);
  if (found == splits.end()) return {};
  for (const auto& [chance, pieces] : found->second) {
    if (std::vector<SlabEdge> edges = as_edges(pieces, starts_[round], result); !edges.empty()) return edges;
  }
  return {};
}

}  // namespace seamgrid::device
