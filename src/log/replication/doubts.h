#pragma once

#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// Decides about entries that a replica must drop for a log which resumed without it, and which no mark shows
/// to have them. They are missing there only if a disk that had them went back. Unless enough of those disks
/// prove intact, the entries are set aside at once. The stream is reported only when most of the disks have
/// proved old or been removed, which may be much later. If all prove intact, the copy goes.
class Doubts {
 public:
  Doubts(Store& store, Peers& peers, const ClusterInfo& cluster)
      : store_(store), peers_(peers), cluster_(cluster) {}

  /// `has_answered` says whether a node has compared its disk with this one's memory since the replica heard
  /// of the resumption.
  void weigh(const Replica& replica, const std::function<bool(NodeId)>& has_answered);
  /// Whether the stream would be reported at once.
  bool seems_lost(const Replica& replica) const;
  void tick();

 private:
  bool is_removed(NodeId node) const;

  Store& store_;
  Peers& peers_;
  const ClusterInfo& cluster_;
};

}  // namespace seamgrid::roundlog
