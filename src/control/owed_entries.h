#pragma once

#include "control/cluster_status.h"

namespace seamgrid {

/// What each stream may have acknowledged when a status was gathered. A node that missed a writer altogether
/// can't know what it lacks, so only the asker can tell. See
/// journal/bugs/recovery/bug-recover_copies_every_stream.md.
class OwedEntries {
 public:
  /// It goes by the whole replicas. Another's log may be of a history that was given up, and it may have
  /// acknowledged anything.
  explicit OwedEntries(const ClusterStatus& status);

  /// Whether the node has saved all of it, by that answer or a later one.
  bool are_saved_by(NodeId id, const NodeStatus& node) const;
  /// The replicas of which nothing can show that, since a majority of the others are silent or not whole.
  const std::set<NodeId>& unsure() const { return unsure_; }

 private:
  struct Debt {
    uint64_t entries = 0;
    uint64_t rounds = 0;  ///< For a release that doesn't count its entries.
    uint64_t cursor = 0;
    bool operator==(const Debt&) const = default;

    bool is_paid_by(const StreamReport& stream) const;
  };

  std::map<NodeId, std::map<StreamId, Debt>> owed_;
  std::set<NodeId> unsure_;
};

}  // namespace seamgrid
