#pragma once

// Which nodes get a stream's copies. journal/cells.md has the designs that were tried.

#include "catalog/cells.h"
#include "catalog/edit.h"

namespace seamgrid {

struct PlanContext {
  const ClusterFile& cluster;
  /// Nodes that lately didn't answer. They are the last choice for a replica.
  std::set<NodeId> silent;
  /// Those to which the client that asks has links.
  std::vector<NearNode> near;
};

/// The replicas of a new stream, its preferred decoder first.
std::vector<NodeId> choose_replicas(const StreamRecord& stream, const PlanContext& context,
                                    const CatalogEdit& edit);
/// The members that take streams and lack this one, best first: those of its cell, and then of the next.
std::vector<NodeId> rank_spares(const StreamRecord& stream, const PlanContext& context,
                                const CatalogEdit& edit);

}  // namespace seamgrid
