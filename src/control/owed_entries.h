#pragma once

#include "control/cluster_status.h"

namespace seamgrid {

/// What each stream had acknowledged when a status was gathered. A node that missed a writer altogether can't
/// know what it lacks, so only the asker can tell. See journal/bug-recover_copies_every_stream.md.
class OwedEntries {
 public:
  /// It goes by the healthy nodes, since another's log may be of a history that was given up.
  explicit OwedEntries(const ClusterStatus& status);

  /// Whether the node has saved all of it, by that answer or a later one.
  bool are_saved_by(NodeId id, const NodeStatus& node) const;

 private:
  std::map<NodeId, std::map<StreamId, uint64_t>> owed_;
};

}  // namespace seamgrid
