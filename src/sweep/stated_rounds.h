#pragma once

#include "noise/simulated_device.h"
#include "sweep/workload.h"

namespace seamgrid {

/// Compares the rounds that an entry states for its Stim file, by which rates per round are divided, with
/// the file's own. Throws `Error` if the file contradicts them. Returns a warning unless they are just what
/// its coordinates or its measurements count. journal/decisions/stated-rounds.md has the reasons.
std::optional<std::string> check_stated_rounds(const StreamEntry& entry, const SimulatedDevice& device);

/// The steps of its detectors' coordinate that is time, if just one may be. 1 if it has no time at all.
std::optional<Round> steps_in_time(const SimulatedDevice& device);

}  // namespace seamgrid
