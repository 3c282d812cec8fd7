#pragma once

#include "catalog/plans.h"

namespace seamgrid {

/// The part of all streams that each node holds.
double share_of_streams(const Catalog& catalog, const ClusterFile& cluster);

/// Throws `Error` if the caller may not name the run's users, or one of them could never have so many
/// streams, or room for them.
void check_run_limits(const Catalog& catalog, const ClusterFile& cluster, const Caller& caller,
                      const JobRun& run);

/// A plan, as in catalog/plans.h. It also checks that the change's caller may make it.
void plan_job_change(const JobChange& change, const PlanContext& context, CatalogEdit& edit);

/// Throws `Error` unless it has ended.
void check_can_delete(const JobRecord& job);

}  // namespace seamgrid
