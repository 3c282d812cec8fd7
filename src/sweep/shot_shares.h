#pragma once

#include "sweep/run/stream_plan.h"

namespace seamgrid {

/// Divides what a point's `max_shots` has left after `earlier` shots among its streams, and makes each one's
/// `max_shots` its own share. So the shots that are counted depend on the seed alone, and not on speeds.
///
/// Streams with a clock get the shots that they would start first. Where the entries' rules differ, each
/// stream gets them all, with a share for each. Streams without a rule are left as they are.
void divide_max_shots(const std::vector<StreamPlan*>& streams, uint64_t earlier,
                      std::optional<double> seconds);

/// As 0.2.0 does it, for the runs that it planned: the highest `max_shots` is divided among the streams that
/// have one, and each keeps its own `max_errors`. It is the same where the rules don't differ.
void divide_highest_max_shots(const std::vector<StreamPlan*>& streams, uint64_t earlier,
                              std::optional<double> seconds);

using DivideShots = decltype(&divide_max_shots);

}  // namespace seamgrid
