#pragma once

#include <nlohmann/json.hpp>

#include "control/cluster_status.h"

namespace seamgrid {

/// What `status --json` prints, and the status page shows.
nlohmann::ordered_json status_json(const ClusterFile& cluster, const ClusterStatus& status);

/// Of its "nodes", all if they are few. Otherwise the voters, and those that don't serve or aren't safe to
/// stop.
nlohmann::ordered_json notable_nodes(const nlohmann::ordered_json& nodes);

}  // namespace seamgrid
