#pragma once

// What each request does to the catalog. A plan asks for the writes that are still missing, and so for none
// once its request has taken effect: that makes every retry harmless. It throws `Error` to refuse.
// One that places streams may throw `NoNews`.

#include "catalog/changes.h"
#include "catalog/move_plans.h"
#include "catalog/opening_room.h"
#include "catalog/placement.h"

namespace seamgrid {

/// Creates nothing if the name may have been deleted after the revision `as_of`, or if other streams may have
/// taken the `room`.
void plan_creation(const StreamRecord& wanted, uint64_t as_of, const PlanContext& context, CatalogEdit& edit,
                   const OpeningRoom& room = {});
void plan_end_of_move(StreamId id, uint64_t placement, CatalogEdit& edit);
/// The member is no longer new.
void plan_first_service(NodeId id, CatalogEdit& edit);
/// Raises the cluster's version, if these nodes, which run this program, are all the members.
void plan_upgrade(const std::set<NodeId>& upgraded, CatalogEdit& edit);
void plan_change(const CatalogChange& change, const PlanContext& context, CatalogEdit& edit);

}  // namespace seamgrid
