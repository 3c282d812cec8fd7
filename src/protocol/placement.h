#pragma once

#include "catalog/catalog.h"
#include "catalog/cells.h"
#include "log/service.h"

namespace seamgrid {

inline roundlog::Placement placement_of(const StreamRecord& stream) {
  return {stream.placement, stream.replicas, stream.moving_to, stream.token};
}

/// Until the node has a catalog, there is one cell.
inline roundlog::ClusterInfo cluster_info_of(const Catalog& catalog, NodeId self, size_t replicas) {
  roundlog::ClusterInfo info{
      .identity = catalog.identity,
      .members = Cells(catalog, catalog.revision != 0 ? replicas : 0).neighbours_of(self)};
  for (const auto& [id, member] : catalog.members) info.machines.push_back(id);
  return info;
}

}  // namespace seamgrid
