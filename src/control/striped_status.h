#pragma once

#include "control/cluster_status.h"

namespace seamgrid {

/// Moves each substream under its head, whose report becomes the whole stream's. One whose head is lost
/// stays.
void gather_substreams(std::vector<StreamStatus>& streams);

}  // namespace seamgrid
