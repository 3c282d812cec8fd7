#include "model/graph/guidance.h"

#include <algorithm>

#include "model/probability.h"

namespace seamgrid {

GuidanceFinder::GuidanceFinder(const WeightedGraph& weighted, const GraphParts& parts)
    : weighted_(weighted), parts_(parts), errors_(weighted.chances.size(), [&](const auto& add) {
        for (uint32_t index = 0; index < weighted.joint_errors.size(); index++) {
          for (const uint32_t edge : weighted.pieces_of(weighted.joint_errors[index])) add(edge, index);
        }
      }) {}

const EdgeGuidance& GuidanceFinder::find(uint32_t edge) {
  const Part part = parts_.of_edge[edge];
  found_.offers.clear();
  if (part == Part::kHeralds) {
    found_.start_weights.fill(weighted_.weights[edge]);
    found_.start_chances.fill(weighted_.chances[edge]);
  } else {
    sum_errors(edge, ~bit_of(part) | parts_.traits.tangled);
    find_offers();
  }
  return found_;
}

void GuidanceFinder::sum_errors(uint32_t edge, PartSet guides) {
  double unheralded = weighted_.lone_chances[edge];
  std::array<double, std::tuple_size_v<GuidedWeights>> backed{};
  shared_.clear();
  for (const uint32_t index : errors_[edge]) {
    const JointError& error = weighted_.joint_errors[index];
    PartSet backing = 0;
    for (const uint32_t other : weighted_.pieces_of(error))
      backing |= other == edge ? 0 : bit_of(parts_.of_edge[other]);
    backing = backing_among(backing, guides);
    for (const uint32_t other : weighted_.pieces_of(error)) {
      if (other != edge && (backing & bit_of(parts_.of_edge[other])) != 0)
        shared_.emplace_back(other, error.chance);
    }
    if (backing == bit_of(Part::kHeralds)) continue;
    unheralded = either(unheralded, error.chance);
    for (size_t set = 1; set < backed.size(); set++) {
      if ((guided_index(backing) & set) != 0) backed[set] = either(backed[set], error.chance);
    }
  }
  for (size_t set = 0; set < backed.size(); set++) {
    const double chance = unheralded - kTrustInGuide * backed[set];
    found_.start_chances[set == 0 ? 0 : 1] = chance;
    found_.start_weights[set] =
        chance > 0 ? std::min<uint32_t>(weighted_.scale.weight(chance), kMaxWeight) : kMaxWeight;
  }
}

void GuidanceFinder::find_offers() {
  const Weight heaviest = std::ranges::max(found_.start_weights);
  std::ranges::sort(shared_);
  for (size_t at = 0; at < shared_.size();) {
    const uint32_t backer = shared_[at].first;
    double together = 0;
    for (; at < shared_.size() && shared_[at].first == backer; at++)
      together = either(together, shared_[at].second);
    const uint32_t offer = weighted_.scale.offer(weighted_.chances[backer], together);
    if (offer < heaviest) found_.offers.push_back({backer, static_cast<Weight>(offer), together});
  }
}

}  // namespace seamgrid
