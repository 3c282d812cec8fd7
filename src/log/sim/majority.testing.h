#pragma once

#include "log/sim/cluster.testing.h"

namespace seamgrid::roundlog::sim {

/// Looks at what a power loss on all would leave. Each acknowledged batch that isn't released must have its
/// bytes on a majority of its stream's replicas, or it throws `Violation`. The `excused` nodes count as
/// having all, and so does a damaged copy, which is mended.
void require_bytes_on_majority(Cluster& cluster, const std::set<NodeId>& excused = {});

}  // namespace seamgrid::roundlog::sim
