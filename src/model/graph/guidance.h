#pragma once

#include <vector>

#include "model/edge_chances.h"
#include "model/graph/buckets.h"
#include "model/graph/parts.h"

namespace seamgrid {

/// An error whose other pieces aren't in the guiding result probably didn't happen. But that result may be
/// wrong, so only this share of its chance is taken off.
constexpr double kTrustInGuide = 0.75;

/// Of the parts of an error's other pieces, those that back it on an edge with these guides.
constexpr PartSet backing_among(PartSet others, PartSet guides) {
  return others & ((others & bit_of(Part::kHeralds)) != 0 ? bit_of(Part::kHeralds) : guides);
}

/// How the results of earlier half-passes change one edge's weight.
struct EdgeGuidance {
  struct Offer {
    uint32_t backer;  ///< An edge of the graph.
    Weight weight;
    double shared;  ///< The chance of the errors that it backs.
  };

  GuidedWeights start_weights;
  StartChances start_chances;  ///< Of the first of those, and of the last.
  std::vector<Offer> offers;   ///< Only those that lower one of the start weights.
};

class GuidanceFinder {
 public:
  /// Both must outlive it.
  GuidanceFinder(const WeightedGraph& weighted, const GraphParts& parts);

  /// For an edge that isn't absent. Valid until the next call.
  const EdgeGuidance& find(uint32_t edge);

 private:
  /// Fills `shared_` and the start weights. `guides` are the parts that ever guide this edge's.
  void sum_errors(uint32_t edge, PartSet guides);
  void find_offers();

  const WeightedGraph& weighted_;
  const GraphParts& parts_;
  Buckets<uint32_t> errors_;                         ///< By edge: its joint errors.
  std::vector<std::pair<uint32_t, double>> shared_;  ///< A backer, and the chance of an error that it backs.
  EdgeGuidance found_;
};

}  // namespace seamgrid
