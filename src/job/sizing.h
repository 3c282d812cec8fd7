#pragma once

#include "sweep/plan.h"

namespace seamgrid {

/// About what generating, saving and decoding these entries' clocks takes, unstriped, with so many replicas.
/// The queue and placement go by it. It leaves out the machines' wake-ups, which all jobs share.
double cores_for(const std::vector<PreparedEntry>& logged, size_t replicas);

/// What they take of an idle cluster whose machines have so many cores: that, with striping and the wake-ups.
double cores_alone_for(const std::vector<PreparedEntry>& logged, size_t replicas, double cores_of_machine);

/// How many machines with so many cores should hold those clocks, even while one of them is down. 0 if they
/// take less than a core.
size_t machines_for(const std::vector<PreparedEntry>& logged, size_t replicas, double cores_of_machine);

/// Lines that say what they need of usual machines. Empty if that is 0.
std::string describe_needs(const std::vector<PreparedEntry>& logged);

}  // namespace seamgrid
