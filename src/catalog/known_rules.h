#pragma once

#include "base/error.h"
#include "catalog/cluster_version.h"

namespace seamgrid {

/// Throws `Error` unless every node of a cluster of this version can decode by the `Rule` with this number.
inline void check_cluster_knows_rule(ClusterVersion version, uint8_t rule) {
  constexpr uint8_t kMatching = 4;
  if (rule == kMatching && version < ClusterVersion::k6)
    throw Error(R"(the cluster takes the rule "matching" only once all its nodes are upgraded)");
}

/// The same for a model of this version.
inline void check_cluster_knows_model(ClusterVersion version, uint32_t model_version) {
  constexpr uint32_t kNewestOfVersion5 = 7;
  if (model_version > kNewestOfVersion5 && version < ClusterVersion::k6) {
    throw Error(
        "the cluster takes new streams under version {} of the rules only once all its nodes are upgraded",
        model_version);
  }
}

}  // namespace seamgrid
