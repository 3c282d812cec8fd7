#pragma once

// The junction of docs/internals/junction.md: a few defects in one round, matched by their distances to
// landmarks. Nothing is grown, so a lone defect far from the boundary costs only its path.

#include <vector>

#include "model/model.h"

namespace seamgrid {

/// Flat tables for every kind of round, or none if the model has no windows. The model has version 2.
Bytes build_junction_tables(const Model& model);

/// Appends edges of the round that flip exactly `defects`, which are distinct. They come in any order, and
/// one that comes twice is not among them. `tables` are the model's, at a multiple of 4.
void close_junction(const Model& model, ByteView tables, Round shot_length, Round round,
                    std::span<const DetectorIndex> defects, std::vector<EdgeIndex>& toggles);

}  // namespace seamgrid
