#pragma once

#include "base/clock.h"
#include "control/cluster_file.h"

namespace seamgrid {

/// How long a node waits for its killed predecessor, and that one's etcd, to let go of files and sockets.
constexpr Duration kPredecessorTimeout = std::chrono::seconds(10);

/// Waits for the node's ports to be free. Throws `Error` if one stays taken, unless it is only the page's.
void wait_for_ports(const ClusterFile& cluster, NodeId self);

/// Members 0 to `count` - 1, on ports that are free now. They share a loopback address that is drawn for them
/// alone, so that other clusters don't take a stopped node's ports.
std::vector<Member> free_local_members(size_t count);

}  // namespace seamgrid
