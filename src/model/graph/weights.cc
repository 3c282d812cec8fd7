#include "model/graph/weights.h"

#include <algorithm>
#include <cmath>

#include "model/portable_math.h"

namespace seamgrid {
namespace {

constexpr uint32_t kCostUnit = 1024;
/// Edges rarer than about one in a billion say nothing about the weights that matter.
constexpr uint32_t kNegligibleCost = 21 * kCostUnit;

}  // namespace

uint32_t cost_of(double probability) {
  return std::lround(std::abs(logarithm(1 - probability) - logarithm(probability)) * kCostUnit);
}

WeightScale::WeightScale(const Graph& graph, const Layers& layers) {
  // An edge that recurs in many rounds counts once, so that the scale doesn't depend on the shot's length.
  struct Sample {
    uint32_t cost;
    uint32_t from;
    uint32_t to;
    auto operator<=>(const Sample&) const = default;
  };
  std::vector<Sample> samples;
  for (uint32_t round = 0; round < layers.rounds(); round++) {
    const uint32_t start = layers.starts[round];
    for (const GraphEdge& edge : graph.edges_from(start, layers.starts[round + 1])) {
      if (edge.probability >= 1) continue;
      const uint32_t to = edge.high == kNoDetector ? kNoDetector : edge.high - start;
      samples.push_back({cost_of(edge.probability), edge.low - start, to});
    }
  }
  std::sort(samples.begin(), samples.end());
  samples.erase(std::unique(samples.begin(), samples.end()), samples.end());
  if (!samples.empty() && samples.front().cost <= kNegligibleCost) {
    std::erase_if(samples, [](const Sample& sample) { return sample.cost > kNegligibleCost; });
  }
  full_cost_ = samples.empty() ? 1 : std::max(samples[samples.size() - 1 - samples.size() / 100].cost, 1U);
}

Weight WeightScale::weight(double probability) const {
  if (probability >= 1) return 0;
  const uint32_t rounded = (2 * kMaxWeight * cost_of(probability) + full_cost_) / (2 * full_cost_);
  return std::clamp<uint32_t>(rounded, 1, kMaxWeight);
}

}  // namespace seamgrid
