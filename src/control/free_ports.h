#pragma once

#include "control/cluster_file.h"

namespace seamgrid {

/// Whether all of a loopback member's ports could be listened on now.
bool ports_are_free(const Member& member);

/// Members 0 to `count` - 1, on loopback ports that are free now.
std::vector<Member> free_local_members(size_t count);

}  // namespace seamgrid
