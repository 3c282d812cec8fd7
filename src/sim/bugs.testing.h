#pragma once

#include "control/sim/etcd.testing.h"

namespace seamgrid::simulator {

/// A bug that is planted, so that a test can show that the simulator finds it. Each sits at a seam and
/// changes what the product's code does there, so the product has no switch for it.
enum class Bug : uint8_t {
  kNone,
  kAcknowledgesBeforeSync,
  // In placement.
  kPlacesTwoCopiesOnOneNode,
  kForgetsAMove,
  // In the catalog.
  kSkipsAChange,
  // In etcd's membership.
  kKeepsRemovedMembers,
  kFoundsInsteadOfRestarting,
  // Double counts in a job.
  kSavesACountAheadOfItsCursor,
  kAddsASavedCountToItsOwn,
  // In a client.
  kDeliversEarly,
  // In the placement by racks.
  kCrowdsARack,
};

/// A node's way to etcd. See `sim::SimulatedEtcd`.
std::unique_ptr<sim::SimulatedEtcd> make_etcd_with(Bug bug, sim::EtcdNetwork& network, NodeId self,
                                                   std::function<void(NodeId at)> on_request);

}  // namespace seamgrid::simulator
