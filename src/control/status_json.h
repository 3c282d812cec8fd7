#pragma once

#include <nlohmann/json.hpp>

#include "control/cluster_status.h"

namespace seamgrid {

/// What `status --json` prints, and the status page shows.
nlohmann::ordered_json status_json(const ClusterFile& cluster, const ClusterStatus& status);

}  // namespace seamgrid
