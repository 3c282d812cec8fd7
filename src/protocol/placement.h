#pragma once

#include "catalog/catalog.h"
#include "log/service.h"

namespace seamgrid {

inline roundlog::Placement placement_of(const StreamRecord& stream) {
  return {stream.placement, stream.replicas, stream.moving_to, stream.token};
}

inline roundlog::ClusterInfo cluster_info_of(const Catalog& catalog) {
  roundlog::ClusterInfo info{catalog.identity, catalog.upgraded()};
  for (const auto& [id, member] : catalog.members) info.members.push_back(id);
  return info;
}

}  // namespace seamgrid
