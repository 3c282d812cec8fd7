#pragma once

#include "control/cluster_file.h"

namespace seamgrid {

/// Members 0 to `count` - 1, on loopback ports that are free now.
std::vector<Member> free_local_members(size_t count);

}  // namespace seamgrid
