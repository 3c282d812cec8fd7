#pragma once

#include "sweep/results/out_directory.h"
#include "sweep/run/stream_run.h"

namespace seamgrid {

/// Deletes the streams that earlier runs left on the cluster of this name. First it counts the shots that
/// were saved with their cursors and not yet in `tallies`. It can be killed and repeated at any point.
/// Streams that the cluster won't let this user delete stay in `tallies`.
void collect_leftovers(const StreamService& service, const std::string& cluster, Tallies& tallies);

}  // namespace seamgrid
