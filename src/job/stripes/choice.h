#pragma once

#include "job/job_plan.h"

namespace seamgrid {

/// What striping may use of a cluster.
struct StripingRoom {
  size_t nodes = 0;  ///< That answer.
  double units = 0;  ///< Of each, on average.
  bool is_new_enough = false;
};

/// How many substreams suit a stream that takes so many cores.
uint32_t substreams_for(double cores, const StripingRoom& room);

/// Why a job can't stripe that entry's streams, whatever its model, or "".
std::string why_job_cannot_stripe(const JobPlan& plan, const JobPlan::Entry& stored);

/// Gives each entry the `striping` that its `substreams` ask for. With `chooses`, one that leaves that open
/// is striped if a stream needs most of a node. Throws `Error` if an entry can't have what it asks for.
void stripe_entries(JobPlan& plan, const std::vector<const SimulatedDevice*>& devices,
                    const StripingRoom& room, bool chooses);

}  // namespace seamgrid
