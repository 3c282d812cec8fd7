#pragma once

// Heat favours the ways of failing that take many faults. One that takes fewer may be all that matters when
// cold, and yet too scarce to be met when hot. This finds the places of such ways, to be heated by
// themselves. See journal/decisions/splitting-parts.md.

#include "sweep/splitting/shot_graph.h"

namespace seamgrid::splitting {

struct Spot {
  FaultProcess process;
  Watched watched;
};

/// For each observable, and each component of the graph with chains that flip it:
/// - its likeliest chains of each length;
/// - regions that grow by how much their chains gain from heat;
/// - and all of it, unless there is no other.
/// A spot comes before those that contain it.
std::vector<Spot> weak_spots(const ShotGraph& graph, Judge& judge, Dice& dice);

}  // namespace seamgrid::splitting
