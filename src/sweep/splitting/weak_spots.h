#pragma once

// Heat favours the ways of failing that take many faults. One that takes a few rare faults may be all that
// matters when cold, and yet too scarce to be met when hot. These find such ways, to be heated by themselves.

#include "sweep/splitting/fault_process.h"
#include "sweep/splitting/judge.h"

namespace seamgrid::splitting {

/// The mechanisms of which one fault alone makes a shot fail.
FaultProcess fatal_faults(const FaultSpace& space, Judge& judge);

/// The mechanisms along the likeliest few chains that flip an observable and no detector, without those of
/// `left_out`.
FaultProcess likeliest_chains(const FaultSpace& space, const FaultProcess& left_out);

}  // namespace seamgrid::splitting
