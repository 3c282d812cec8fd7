#pragma once

// A dead check reaches the boundary in each of its rounds, and its errors do the same in whichever they lie.
// Matching would weigh only one of those edges (journal/bug-a_dead_end_check_costs_ensemble_no_errors.md).

#include "model/graph/weights.h"

namespace seamgrid {

/// If the model `matches_by_costs`, each such edge gets the weight of several together (docs/models.md). It
/// keeps its `former`. `scale` is the one that it was compiled with.
Model with_pooled_dead_ends(const Model& model, const WeightScale& scale);

}  // namespace seamgrid
