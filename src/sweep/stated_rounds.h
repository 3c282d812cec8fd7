#pragma once

#include "noise/simulated_device.h"
#include "sweep/workload.h"

namespace seamgrid {

/// Compares the rounds that an entry states for its Stim file, by which rates per round are divided, with
/// the file's own. Throws `Error` if its coordinates contradict them, and returns a warning if they are only
/// in doubt. journal/decisions/stated-rounds.md has the reasons for the bounds.
std::optional<std::string> check_stated_rounds(const StreamEntry& entry, const SimulatedDevice& device);

/// The steps of its detectors' coordinate that is time, if just one may be.
std::optional<Round> steps_in_time(const SimulatedDevice& device);

}  // namespace seamgrid
