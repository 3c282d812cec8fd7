#pragma once

// Which nodes get a stream's copies. journal/decisions/cells.md has the designs that were tried.

#include "catalog/cells.h"
#include "catalog/edit.h"

namespace seamgrid {

struct PlanContext {
  const ClusterFile& cluster;
  /// Nodes that lately didn't answer, or are unfit for new streams. They are the last choice for a replica.
  std::set<NodeId> silent;
  /// Those to which the client that asks has links.
  std::vector<NearNode> near;
  /// If it is set, all that is known of any other node's health is in `silent` and `near`.
  std::optional<std::set<NodeId>> asked;
  /// Those of `silent` that answer, and only lack the catalog's quorum. They come before the others.
  std::set<NodeId> without_quorum;
};

/// Thrown by a plan whose choice has fallen on nodes that may be down. Ask them, and plan again.
struct NoNews {
  std::set<NodeId> nodes;
};

/// Throws `NoNews` if some of `chosen` would be given a stream only because nothing is known of them.
void require_news(const std::vector<NodeId>& chosen, const PlanContext& context);

/// The replicas of a new stream, its preferred decoder first. It may throw `NoNews`.
std::vector<NodeId> choose_replicas(const StreamRecord& stream, const PlanContext& context,
                                    const CatalogEdit& edit);
/// The members that could take the place of `leaving`, as fit and as little crowded as any is. Those of the
/// stream's cell come first, and then those that stand in.
std::vector<NodeId> best_spares(const StreamRecord& stream, NodeId leaving, const PlanContext& context,
                                const CatalogEdit& edit);

}  // namespace seamgrid
