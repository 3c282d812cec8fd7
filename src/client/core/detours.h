#pragma once

#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "log/types.h"

namespace seamgrid {

/// Leads rounds past a slow link. A majority usually does without the replica behind it, but not once others
/// are down. Then its appends go through another node.
struct Detours {
  std::vector<NodeId> slow;
  std::vector<NodeId> quick;

  /// The node to pass on what is meant for `replica`, if any.
  std::optional<NodeId> via(NodeId replica, StreamId stream, const roundlog::Placement& placement) const {
    if (quick.empty() || !roundlog::contains(slow, replica)) return std::nullopt;
    if (placement.has_quorum([&](NodeId node) { return roundlog::contains(quick, node); }))
      return std::nullopt;
    constexpr uint64_t kScramble = 0x9E3779B97F4A7C15;  // Most ids are multiples of a power of two.
    return quick[(stream * kScramble >> 32) % quick.size()];
  }
};

}  // namespace seamgrid
