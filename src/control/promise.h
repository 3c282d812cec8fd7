#pragma once

#include "control/cluster_status.h"

namespace seamgrid {

/// How many racks may fail, whichever they are, and leave each kind of majority.
struct RacksToSpare {
  size_t streams = 0;
  size_t voters = 0;
  size_t members = 0;  ///< Jobs need most of them, and so does resuming after a power loss.
};
RacksToSpare racks_to_spare(const ClusterFile& cluster, const ClusterStatus& status);

/// Which failures the cluster survives, in a few sentences.
std::string describe_promise(const ClusterFile& cluster, const ClusterStatus& status);

}  // namespace seamgrid
