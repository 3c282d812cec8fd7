#pragma once

// A chain cuts only time. Its slices take each stride together, so even a cluster that spans the window is
// grown once, by all the units that it enters at the same time.

#include "grid/window_part.h"

namespace seamgrid {

/// Whether slices of any thickness read far enough past their cuts to pair without a letter.
inline bool always_pairs_alone(const Model& model) { return model.version() == kErasureVersion; }

/// A chain's slices have at least this many rounds. A window that is too short leaves the last boxes empty.
uint32_t least_slice_rounds(const Model& model);
/// The same for legs and their scouts. A leg reads as many rounds before its own.
uint32_t least_leg_rounds(const Model& model);

/// Whether the rule has two half-passes that don't guide each other. In 2x1xT each then has a chain of its
/// own. Otherwise that shape is one chain of 2T slices.
bool has_independent_parts(const Model& model, Rule rule);

RoundRange chain_input_rounds(const Model& model, const Split& split, BoxIndex box);
std::unique_ptr<WindowPart> start_chain(const GridWindow& window, BoxIndex box, RoundsView defects,
                                        kernel::State& state);

}  // namespace seamgrid
