#pragma once

#include "sweep/splitting/shot_graph.h"

namespace seamgrid::splitting {

/// Gives sizes of their own to the few bursts that come far closer to a chain than the others of their size.
/// They would seldom be drawn among those, and may cause most failures.
void set_harmful_bursts_apart(const ShotGraph& graph, Judge& judge, FaultSizes& sizes);

}  // namespace seamgrid::splitting
