#pragma once

#include "catalog/catalog.h"
#include "catalog/cells.h"
#include "log/service.h"

namespace seamgrid {

inline roundlog::Placement placement_of(const StreamRecord& stream) {
  return {stream.placement, stream.replicas, stream.moving_to, stream.token};
}

/// Whether a busy loop may keep the stream's batches waiting for a few milliseconds, to share their costs. No
/// program waits for the answers of a job's stream, and its clock goes on without them.
inline bool may_wait_long(const StreamRecord& stream) {
  return stream.job_run != 0 && !stream.low_latency && !stream.background;
}

/// `recover` may hand a job's stream to its user, whose word for an entry's bytes no replica takes.
inline bool has_thin_entries(const StreamRecord& stream) { return stream.is_thin && stream.job_run != 0; }

/// Until the node has a catalog, there is one cell.
inline roundlog::ClusterInfo cluster_info_of(const Catalog& catalog, NodeId self, size_t replicas) {
  roundlog::ClusterInfo info{
      .identity = catalog.identity,
      .members = Cells(catalog, catalog.revision != 0 ? replicas : 0).neighbours_of(self)};
  for (const auto& [id, member] : catalog.members) info.machines.push_back(id);
  return info;
}

}  // namespace seamgrid
