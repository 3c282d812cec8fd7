#pragma once

#include <nlohmann/json.hpp>

#include "control/cluster_status.h"

namespace seamgrid {

/// What `status --json` prints, and the status page shows.
nlohmann::ordered_json status_json(const ClusterFile& cluster, const ClusterStatus& status);

/// Of its "nodes", all if they are few. Otherwise the voters, and those that don't serve or aren't safe to
/// stop.
nlohmann::ordered_json notable_nodes(const nlohmann::ordered_json& nodes);

/// Of the running jobs, from any node that hears their lead.
Paces paces_of(const ClusterStatus& status);
nlohmann::ordered_json account_json(const JobAccount& account);
/// Null without one.
nlohmann::ordered_json pace_json(const std::optional<RunPace>& pace);
/// The status's `jobs`, as rows of a table. Each gains `cores_wanted`, `cores_used`, `backlog` and `lag_ms`.
nlohmann::ordered_json job_rows(nlohmann::ordered_json jobs);

}  // namespace seamgrid
