#pragma once

#include <span>
#include <vector>

#include "model/graph/layers.h"
#include "model/model.h"

namespace seamgrid {

/// Costs are counted in this fraction of a natural logarithm.
constexpr uint32_t kCostUnit = 1024;
/// An edge that costs more, and so is rarer than 8e-10, may be absent.
constexpr uint32_t kRareCost = 21 * kCostUnit;

/// |ln((1 - p) / p)| in `kCostUnit`s, for 0 < p < 1. It is the same on every machine.
uint32_t cost_of(double probability);

/// By edge: whether it is the first with its cost and with its ends' places in their rounds. Sums over these
/// edges don't depend on the shot's length. `chances` is by edge, and those of 0 or 1 never count.
std::vector<bool> find_counted_edges(const Graph& graph, const Layers& layers,
                                     std::span<const double> chances);

/// Turns probabilities into weights, for one model.
class WeightScale {
 public:
  WeightScale() = default;
  explicit WeightScale(uint64_t scale) : scale_(scale) {}
  /// Both are by edge.
  WeightScale(std::span<const double> chances, const std::vector<bool>& is_counted);

  /// The finest scale that keeps the same edges, if over a third of the ordinary counted edges touch an
  /// erasure at both ends. Otherwise this one.
  WeightScale among_erasures(const Graph& graph, std::span<const double> chances,
                             const std::vector<bool>& is_counted) const;
  bool operator==(const WeightScale&) const = default;

  /// For 0 < p < 1. It may be far above kMaxWeight.
  uint32_t weight(double probability) const;
  /// What a backer of this chance offers to an edge with which it shares errors of chance `shared`.
  uint32_t offer(double backer, double shared) const;

  uint64_t scale() const { return scale_; }
  /// The chance that a weight stands for.
  double chance(uint32_t weight) const { return share(weight) / (1 + share(weight)); }
  /// The share of a backer's chance that an offer stands for, at most.
  double share(uint32_t offer) const;

 private:
  uint64_t scale_ = 1;  ///< The cost that weighs 32. At least 1.
  uint64_t least_ = 1;  ///< The least scale at which only rare edges weigh more than kMaxWeight.
};

}  // namespace seamgrid
