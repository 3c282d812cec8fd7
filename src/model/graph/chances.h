#pragma once

#include "model/edge_chances.h"

namespace seamgrid {

/// `folding` fits the layers' rounds.
EdgeChances find_chances(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                         const Layers& layers, const Folding& folding);

}  // namespace seamgrid
