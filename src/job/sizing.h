#pragma once

#include "sweep/plan.h"

namespace seamgrid {

/// About what generating, saving and decoding these entries' clocks takes, unstriped.
double cores_for(const std::vector<PreparedEntry>& logged);

/// How many machines with so many cores should hold those clocks, even while one of them is down. 0 if they
/// take less than a core.
size_t machines_for(const std::vector<PreparedEntry>& logged, double cores_of_machine);

/// A line that says both, for a usual machine. Empty if that is 0.
std::string describe_needs(const std::vector<PreparedEntry>& logged);

}  // namespace seamgrid
