#pragma once

#include <functional>
#include <vector>

#include "model/graph/layers.h"
#include "model/model.h"

namespace seamgrid {

/// The rounds of one period, with the last joined to the first, as one observable sees them: only the
/// components in which an error flips it.
struct PeriodGraph {
  /// All pieces with the same two detectors and observables.
  struct Link {
    uint32_t u;
    uint32_t v;
    double chance;  ///< 4p(1 - p), which is below 1: the square of the chance that decoding takes it wrongly.
    bool crosses_rounds;
    bool flips;
  };

  uint32_t detectors = 0;
  uint32_t rounds = 0;
  std::vector<Link> links;
  /// Entry 2v + f is the chance of detector v's links to the boundary that flip the observable f times.
  std::vector<double> exits;
};

/// The pieces of a period's errors, summed by their detectors and observables.
class PeriodErrors {
 public:
  /// `folding` has a period.
  PeriodErrors(const Mechanisms& errors, const Layers& layers, const Folding& folding);

  /// `flips` says whether a set of observables has the one in question.
  PeriodGraph seen_by(const std::function<bool(uint32_t)>& flips) const;
  uint32_t detectors() const { return detectors_; }
  size_t links() const { return sums_.size(); }

 private:
  struct Sum {
    Piece piece;  ///< With detectors numbered within the period.
    bool crosses_rounds;
    double chance;
  };

  uint32_t detectors_;
  uint32_t rounds_;
  std::vector<Sum> sums_;
};

}  // namespace seamgrid
