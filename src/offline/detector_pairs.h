#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "model/model.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// An edge by the shot-wide numbers of its detectors.
struct DetectorPair {
  int64_t low;
  int64_t high;  ///< -1 for the boundary.
  auto operator<=>(const DetectorPair&) const = default;
};

/// Appends the edges of `corrections`, which are rounds of one shot from round `first`. They come out sorted.
void append_detector_pairs(const Model& model, Round shot_length, Round first, RoundsView corrections,
                           std::vector<DetectorPair>& pairs);

/// The model's edge for each pair, whose detectors may come in either order. Throws `Error` if there is none.
std::vector<const Edge*> find_edges(const Model& model, Round shot_length,
                                    std::span<const DetectorPair> pairs);

}  // namespace seamgrid
