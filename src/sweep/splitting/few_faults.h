#pragma once

// Weak spots of the decoder, where weak_spots.h has those of the noise: a few ordinary faults may defeat it
// with less than half a chain. See journal/decisions/few-faults.md.

#include "sweep/splitting/shot_graph.h"

namespace seamgrid::splitting {

/// The median, over the edges that have both, of the decoder's weight over the noise's logarithm of the odds.
std::optional<double> usual_weight_per_nat(const ShotGraph& graph);

/// The mechanisms of every two faults that make a shot fail, though neither is fatal. It decodes all pairs.
FaultProcess failing_pairs(const FaultSpace& space, const FaultSizes& sizes, Judge& judge);

/// Seeks failing sets of up to `most_faults`, with at least this chance, among the edges of chains that the
/// decoder trusts most for their noise. For each size that it finds: the mechanisms that touch those sets.
std::vector<FaultProcess> overtrusted_spots(const ShotGraph& graph, Judge& judge, size_t most_faults,
                                            double least_chance);

}  // namespace seamgrid::splitting
