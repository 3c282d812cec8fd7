#pragma once

#include <vector>

#include "model/graph/layers.h"

namespace seamgrid {

/// By edge: whether its pieces count as its two ends' edges to the boundary. A planar honeycomb code is two
/// graphs that touch only along their boundaries, and this takes them apart so that one can guide the other.
std::vector<bool> find_split_edges(const FlatDem& dem, const ObservableSets& observables, const Graph& graph,
                                   const Layers& layers);

}  // namespace seamgrid
