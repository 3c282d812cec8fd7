#pragma once

#include <optional>

#include "decode/rule.h"
#include "device/edge_choice.h"
#include "device/readout_noise.h"
#include "model/edge_chances.h"

namespace seamgrid::device {

/// Finds the edges that stand for wrong results, in a shot that isn't endless.
class ResultEdges {
 public:
  struct Found {
    std::vector<SlabEdge> edges;
    Words flips;  ///< The observables in which the result differs from them. It is a rival of the first if
                  ///< there are any.
  };

  /// Both must outlive it.
  ResultEdges(const Model& model, const EdgeChances& chances, Round shot_length);

  /// Throws `Error` unless they fit the model's round.
  const RoundChances& chances(Round round) const;
  /// The edges that the model's own error with these detectors and observables counts as. Empty if it has
  /// none. A noiseless result needs only an edge with its detectors.
  Found find(const Misreading& result) const;
  /// With the whole chance of each of the edge's sets of observables, and no measurements.
  EdgeChoice choice_of(SlabEdge edge) const;

 private:
  Round round_of(uint32_t detector) const;
  /// Their detectors are numbered from `first`. Empty unless all are edges.
  Found as_edges(std::span<const Ends> pieces, uint32_t first, const Misreading& result) const;
  std::optional<SlabEdge> edge_between(uint32_t low, uint32_t high) const;

  const Model& model_;
  const EdgeChances& chances_;
  const Round length_;
  std::vector<uint32_t> starts_;  ///< By round: its first detector.
};

}  // namespace seamgrid::device
