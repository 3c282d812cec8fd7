#pragma once

// Heralded and erased edges (model/erasures.h). The ends of an erased edge are owners from the start, with or
// without a defect, and the edge fills in a first stride of no ticks. So clusters and grids merge it like any
// other.

#include "decode/kernel/state.h"

namespace seamgrid::kernel {

/// Sets each part's `heralded` and `erased` from the batch's heralds, unless it has done so.
void find_heralded(State& state);
/// Adds an edge of one of the batch's rounds to those.
void add_heralded(State& state, const BatchRound& round, const HeraldedEdge& edge);
/// Takes a part's heralded edges out of its plane.
void hide_heralded(State& state, Part part);

/// The cell of an erased edge's end, until `set_defects_aside` has met it.
constexpr uint8_t kErasedEnd = kEmpty | 0x70;
/// Sets `State::erased`, and the cells of those edges' ends. The cells must be clear. It lists those ends in
/// `queue`.
void mark_erased_ends(State& state);
/// Adds the ends that still have that cell to `aside`, and empties their cells.
void set_erased_ends_aside(State& state);
/// In place of the step `grow`: the erased edges are the meetings.
void meet_by_erased_edges(State& state);

}  // namespace seamgrid::kernel
