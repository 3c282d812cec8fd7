#pragma once

#include "base/error.h"
#include "catalog/cluster_version.h"

namespace seamgrid {

/// Throws `Error` unless every node of a cluster of this version can decode by the `Rule` with this number.
inline void check_cluster_knows_rule(ClusterVersion version, uint8_t rule) {
  constexpr uint8_t kEnsemble = 3;
  if (rule == kEnsemble && version < ClusterVersion::k4)
    throw Error(R"(the cluster takes the rule "ensemble" only once all its nodes are upgraded)");
  constexpr uint8_t kMatching = 4;
  if (rule == kMatching && version < ClusterVersion::k6)
    throw Error(R"(the cluster takes the rule "matching" only once all its nodes are upgraded)");
}

/// The same for a model of this version.
inline void check_cluster_knows_model(ClusterVersion version, uint32_t model_version) {
  const ClusterVersion needed = model_version <= 2   ? ClusterVersion::k1
                                : model_version == 3 ? ClusterVersion::k3
                                : model_version <= 5 ? ClusterVersion::k4
                                : model_version <= 7 ? ClusterVersion::k5
                                                     : ClusterVersion::k6;
  if (version < needed) {
    throw Error(
        "the cluster takes new streams under version {} of the rules only once all its nodes are upgraded",
        model_version);
  }
}

}  // namespace seamgrid
