#include "model/windows/period_graph.h"

#include <algorithm>
#include <map>

#include "base/disjoint_sets.h"
#include "model/probability.h"

namespace seamgrid {

PeriodErrors::PeriodErrors(const Mechanisms& errors, const Layers& layers, const Folding& folding)
    : rounds_(folding.period) {
  const uint32_t first = layers.starts[folding.head];
  detectors_ = layers.starts[folding.head + folding.period] - first;
  std::map<std::array<uint32_t, 3>, double> probabilities;
  for (const Mechanism& error : errors.all) {
    for (const auto [low, high, observables] : errors.pieces_of(error)) {
      if (low - first >= detectors_) continue;
      double& sum = probabilities[{low, high, observables}];
      sum = either(sum, error.probability);
    }
  }
  for (const auto& [piece, p] : probabilities) {
    const auto [low, high, observables] = piece;
    const bool is_inner = high != kNoDetector;
    constexpr double kHighestChance = 0.9999;
    sums_.push_back({{low - first, is_inner ? (high - first) % detectors_ : kNoDetector, observables},
                     is_inner && high >= *std::ranges::upper_bound(layers.starts, low),
                     std::min(4 * p * (1 - p), kHighestChance)});
  }
}

PeriodGraph PeriodErrors::seen_by(const std::function<bool(uint32_t)>& flips) const {
  DisjointSets components(detectors_);
  for (const Sum& sum : sums_) {
    if (sum.piece.high != kNoDetector) components.join(sum.piece.low, sum.piece.high);
  }
  std::vector<bool> is_observed(detectors_);
  for (const Sum& sum : sums_) {
    if (flips(sum.piece.observables)) is_observed[components.root(sum.piece.low)] = true;
  }
  PeriodGraph graph{.rounds = rounds_};
  std::vector<uint32_t> number(detectors_, kNoDetector);
  for (uint32_t v = 0; v < detectors_; v++) {
    if (is_observed[components.root(v)]) number[v] = graph.detectors++;
  }
  graph.exits.resize(2 * size_t{graph.detectors});
  for (const auto& [piece, crosses_rounds, chance] : sums_) {
    if (number[piece.low] == kNoDetector || chance == 0) continue;
    const bool flipped = flips(piece.observables);
    if (piece.high == kNoDetector) {
      graph.exits[2 * number[piece.low] + flipped] += chance;
    } else {
      graph.links.push_back({number[piece.low], number[piece.high], chance, crosses_rounds, flipped});
    }
  }
  return graph;
}

}  // namespace seamgrid
