#pragma once

#include <vector>

#include "model/model.h"

namespace seamgrid {

/// What checking a correction needs of a model's edges. None of it changes with the noise, so devices of one
/// size can share it.
struct EdgeEnds {
  explicit EdgeEnds(const Model& model);

  /// Detectors are below 2 to this power, so a round's number can sit above them.
  uint32_t detector_bits = 1;

  /// The second end, as a detector plus `1 << detector_bits` if it is in the next round; or else `from`
  /// again.
  uint32_t far_end(const Edge& edge) const {
    if (edge.far == Far::kBoundary) return edge.from;
    return edge.to | uint32_t{edge.far == Far::kNextRound} << detector_bits;
  }

  /// By `Model::kind_index`, a word for each edge: `from` in the lowest bits, then `far_end`, then a bit for
  /// each observable. There are none if that takes more than 32 bits.
  std::vector<Blob> packed;
};

}  // namespace seamgrid
