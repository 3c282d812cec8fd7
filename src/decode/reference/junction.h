#pragma once

#include <set>

#include "model/model.h"

namespace seamgrid::reference {

/// Version 2's junction: the edges within one round that flip `defects`. Each has a path to the boundary
/// there.
std::set<EdgeIndex> junction_edges(const RoundKind& kind, const std::set<DetectorIndex>& defects);

}  // namespace seamgrid::reference
