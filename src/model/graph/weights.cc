#include "model/graph/weights.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "model/graph/buckets.h"
#include "model/portable_math.h"

namespace seamgrid {
namespace {

/// An edge that costs the scale weighs this much more than one that costs nothing.
constexpr uint64_t kScaleWeight = 30;
/// The share of all probability that the edges up to the scale hold.
constexpr double kWithinScale = 0.99;
/// An erasure costs over this many times less than the scale.
constexpr uint64_t kErasureLeap = 12;

/// ln(a / b) in `kCostUnit`s, for a >= b. A large model has millions of edges and backers, but few different
/// probabilities, so recent answers are kept.
uint32_t cost_of_ratio(double a, double b) {
  struct Answer {
    double a = 1;
    double b = 1;
    uint32_t cost = 0;
  };
  constexpr int kIndexBits = 10;
  thread_local std::vector<Answer> recent(1 << kIndexBits);
  const uint64_t mixed = (std::bit_cast<uint64_t>(a) + 3 * std::bit_cast<uint64_t>(b)) * 0x9E3779B97F4A7C15;
  Answer& answer = recent[mixed >> (64 - kIndexBits)];
  if (answer.a != a || answer.b != b)
    answer = {a, b, static_cast<uint32_t>(std::lround((logarithm(a) - logarithm(b)) * kCostUnit))};
  return answer.cost;
}

}  // namespace

uint32_t cost_of(double probability) {
  return cost_of_ratio(std::max(probability, 1 - probability), std::min(probability, 1 - probability));
}

std::vector<bool> find_counted_edges(const Graph& graph, const Layers& layers,
                                     std::span<const double> chances) {
  struct Likeness {
    uint32_t to;
    uint32_t cost;
    uint32_t edge;
    auto operator<=>(const Likeness&) const = default;
  };
  uint32_t widest = 0;
  for (uint32_t round = 0; round < layers.rounds(); round++)
    widest = std::max(widest, layers.starts[round + 1] - layers.starts[round]);
  Buckets<Likeness> by_from(widest, [&](const auto& add) {
    for (uint32_t round = 0; round < layers.rounds(); round++) {
      const uint32_t start = layers.starts[round];
      for (uint32_t e = graph.first_edge[start]; e < graph.first_edge[layers.starts[round + 1]]; e++) {
        const GraphEdge& edge = graph.edges[e];
        const uint32_t to = edge.high == kNoDetector ? kNoDetector : edge.high - start;
        if (chances[e] > 0 && chances[e] < 1) add(edge.low - start, Likeness{to, 0, e});
      }
    }
  });
  for (Likeness& item : by_from.items) item.cost = cost_of(chances[item.edge]);

  std::vector<bool> is_counted(graph.edges.size());
  for (uint32_t from = 0; from < widest; from++) {
    const std::span<Likeness> items = by_from[from];
    std::ranges::sort(items);
    for (size_t at = 0; at < items.size(); at++) {
      is_counted[items[at].edge] =
          at == 0 || items[at].to != items[at - 1].to || items[at].cost != items[at - 1].cost;
    }
  }
  return is_counted;
}

WeightScale::WeightScale(std::span<const double> chances, const std::vector<bool>& is_counted) {
  std::vector<std::pair<uint32_t, double>> by_cost;
  for (size_t edge = 0; edge < chances.size(); edge++) {
    if (is_counted[edge]) by_cost.emplace_back(cost_of(chances[edge]), chances[edge]);
  }
  std::ranges::sort(by_cost);
  double all = 0;
  for (const auto& [cost, chance] : by_cost) all += chance;
  double cheaper = 0;
  for (const auto& [cost, chance] : by_cost) {
    constexpr uint64_t kRange = kMaxWeight - kMinWeight;
    if (cheaper < kWithinScale * all) scale_ = std::max<uint64_t>(scale_, cost);
    if (cost <= kRareCost) least_ = std::max(least_, (kScaleWeight * cost + kRange - 1) / kRange);
    cheaper += chance;
  }
  scale_ = std::max(scale_, least_);
}

// A cluster takes a stride for each edge, however light. Its other edges must not fill before it has crossed
// its erasure.
WeightScale WeightScale::among_erasures(const Graph& graph, std::span<const double> chances,
                                        const std::vector<bool>& is_counted) const {
  const auto is_erased = [&](size_t edge) { return kErasureLeap * cost_of(chances[edge]) < scale_; };
  std::vector<bool> is_touched(graph.first_edge.size());
  const auto place = [&](uint32_t end) { return end == kNoDetector ? is_touched.size() - 1 : end; };
  for (size_t edge = 0; edge < chances.size(); edge++) {
    if (chances[edge] > 0 && is_erased(edge))
      is_touched[graph.edges[edge].low] = is_touched[place(graph.edges[edge].high)] = true;
  }
  size_t ordinary = 0;
  size_t among = 0;
  for (size_t edge = 0; edge < chances.size(); edge++) {
    if (!is_counted[edge] || is_erased(edge) || cost_of(chances[edge]) > kRareCost) continue;
    ordinary++;
    if (is_touched[graph.edges[edge].low] && is_touched[place(graph.edges[edge].high)]) among++;
  }
  WeightScale scale = *this;
  if (3 * among > ordinary) scale.scale_ = least_;
  return scale;
}

uint32_t WeightScale::weight(double probability) const {
  return kMinWeight + (2 * kScaleWeight * cost_of(probability) + scale_) / (2 * scale_);
}

double WeightScale::share(uint32_t offer) const {
  return exponential(-static_cast<double>((offer - kMinWeight) * scale_) / (kScaleWeight * kCostUnit));
}

uint32_t WeightScale::offer(double backer, double shared) const {
  return kMinWeight + kScaleWeight * cost_of_ratio(std::max(backer, shared), shared) / scale_;
}

}  // namespace seamgrid
