#pragma once

#include <optional>

#include "decode/rule.h"
#include "device/readout_noise.h"
#include "model/edge_chances.h"

namespace seamgrid::device {

/// Finds the edges that stand for wrong results, in a shot that isn't endless.
class ResultEdges {
 public:
  /// Both must outlive it.
  ResultEdges(const Model& model, const EdgeChances& chances, Round shot_length);

  /// Throws `Error` unless they fit the model's round.
  const RoundChances& chances(Round round) const;
  /// The edges that the model's own error with these detectors and observables counts as. Together they flip
  /// exactly those. Empty if it has none.
  std::vector<SlabEdge> find(const Misreading& result) const;

 private:
  Round round_of(uint32_t detector) const;
  /// Their detectors are numbered from `first`. Empty unless they are edges with the result's observables.
  std::vector<SlabEdge> as_edges(std::span<const Ends> pieces, uint32_t first,
                                 const Misreading& result) const;
  std::optional<SlabEdge> edge_between(uint32_t low, uint32_t high) const;

  const Model& model_;
  const EdgeChances& chances_;
  const Round length_;
  std::vector<uint32_t> starts_;  ///< By round: its first detector.
};

}  // namespace seamgrid::device
