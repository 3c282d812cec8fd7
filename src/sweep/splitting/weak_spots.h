#pragma once

// Heat favours the ways of failing that take many faults. One that takes fewer may be all that matters when
// cold, and yet too scarce to be met when hot. This finds the places of such ways, to be heated by
// themselves.

#include "sweep/splitting/fault_process.h"
#include "sweep/splitting/fault_sizes.h"

namespace seamgrid::splitting {

/// A chain flips an observable and no detector. For each length of chain, from the shortest to that of the
/// likeliest at `heat`: the mechanisms that touch its likeliest chains, unless an earlier spot has those.
std::vector<FaultProcess> weak_spots(const FaultSpace& space, const FaultSizes& sizes, double heat);

}  // namespace seamgrid::splitting
