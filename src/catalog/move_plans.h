#pragma once

// The plans that nodes make by themselves to keep streams spread. See plans.h for what a plan is.

#include "catalog/changes.h"
#include "catalog/placement.h"

namespace seamgrid {

void plan_replacement(const ReplaceReplica& wanted, const PlanContext& context, CatalogEdit& edit);

/// Puts these members in these racks.
void plan_racks(const std::map<NodeId, std::string>& racks, CatalogEdit& edit);
/// The racks that a starting node takes from its cluster file: those that the catalog lacks. So one restart
/// gives a cluster all its racks, and no old file undoes a command.
std::map<NodeId, std::string> racks_to_tell(const ClusterFile& file, NodeId self, const Catalog& catalog);

/// Whether most of its replicas are up, and most of those to which it moves aren't.
bool is_stopped_by_move(const StreamRecord& stream, const std::set<NodeId>& down);
/// Leaves the stream on its replicas, if its placement is still this one. That loses nothing: each quorum of
/// a move includes a majority of them, and only a write for this same placement could have ended it.
void plan_undoing_of_move(StreamId id, uint64_t placement, CatalogEdit& edit);

}  // namespace seamgrid
