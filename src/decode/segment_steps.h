#pragma once

// The steps around the kernel that turn a window's defects into a segment's checked corrections:
//
//   assume_likely_edges -> kernel or grid, on the window -> keep_core -> close_junction
//
// Only the last needs the window before, and only for one round.

#include <span>
#include <vector>

#include "decode/kernel.h"
#include "decode/schedule.h"

namespace seamgrid {

/// Whether each of the slab's rounds names only detectors that the model has.
bool fits_model(const Model& model, const Slab& slab, RoundsView defects);

bool has_likely_edges(const Model& model);

/// The slab's defects as they would be without the model's likely edges: `defects` itself for most models,
/// otherwise a view of `scratch`.
RoundsView assume_likely_edges(const Model& model, const Slab& slab, RoundsView defects, RoundLists& scratch);

/// Replaces `kept` with the segment's corrections, given its window's edges in any order. The junction's
/// round has only its likely edges and those into the core, until `close_junction`.
void keep_core(const Model& model, const Segment& segment, std::span<const SlabEdge> window_edges,
               RoundLists& kept);

/// Of a round's correction, the edges that end in the next round.
std::vector<EdgeIndex> carried_edges(const RoundKind& kind, std::span<const EdgeIndex> correction);

/// Completes the junction's correction, from its round of `keep_core`, its raw `defects`, and the edges
/// carried in from the segment before. Returns false if no correction explains them.
bool close_junction(Kernel& kernel, const KernelModel& model, const Segment& segment,
                    std::span<const DetectorIndex> defects, std::span<const EdgeIndex> carried_in,
                    std::vector<EdgeIndex>& correction);

}  // namespace seamgrid
