#pragma once

// Machines that are neither well nor dead. Each fault lasts until its result is dropped.

#include "sim/cluster.testing.h"

namespace seamgrid::simulator {

/// All its processes are stopped for that long in each period.
std::shared_ptr<void> stutter(Cluster& cluster, NodeId node, Duration stopped, Duration period);
/// As a virtual machine on a busy host: for a quarter of the time, in spells of 5 to 25 s, it loses 5 to 26%
/// of its time in stalls of 30 to 100 ms. Those depend on `seed` alone.
std::shared_ptr<void> busy_host(Cluster& cluster, NodeId node, uint64_t seed);
/// One whose host always takes that share, in random stops of up to 10 ms. While it has work, one in twenty
/// lasts 20 to 80 ms. So it seems well without.
std::shared_ptr<void> crowded_host(Cluster& cluster, NodeId node, double lost_share,
                                   const std::function<bool()>& has_work);
/// It is cut off for that long in each period.
std::shared_ptr<void> flap(Cluster& cluster, NodeId node, Duration cut, Duration period);
/// Each write of its journal takes this much longer, in this run of the node.
std::shared_ptr<void> slow_disk(Cluster& cluster, NodeId node, Duration delay);
/// All that it sends waits in one queue without bound, and so does all that it is sent.
std::shared_ptr<void> slow_link(Cluster& cluster, NodeId node, uint64_t bytes_per_s);
/// It and those others can't reach each other.
std::shared_ptr<void> half_cut(Cluster& cluster, NodeId node, std::set<NodeId> others);

}  // namespace seamgrid::simulator
