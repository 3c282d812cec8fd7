#pragma once

#include "log/replication/abandonment.h"
#include "log/replication/anti_entropy.h"
#include "log/replication/held_probes.h"
#include "log/replication/learner.h"
#include "log/replication/left_out.h"

namespace seamgrid::roundlog {

/// Keeps the node's replicas in step with the catalog: makes them, moves them and discards them.
class Placer {
 public:
  /// All that must hear when a replica comes, moves or goes.
  struct Parts {
    Peers& peers;
    Repair& repair;
    HeldProbes& held_probes;
    Rejoin& rejoin;
    Learner& learner;
    LeftOut& left_out;
    Abandonment& abandonment;
    AntiEntropy& anti_entropy;
  };

  Placer(const ServiceOptions& options, Store& store, Host& host, const ClusterInfo& cluster,
         const Parts& parts)
      : options_(options), store_(store), host_(host), cluster_(cluster), parts_(parts) {}

  /// Whether the journal is known to be this cluster's. Until then nothing is read from it or written to it.
  bool is_at_home();
  /// Null unless it may be served.
  Replica* find(StreamId stream);

  // As in `Service`.
  void place(StreamId stream, const Placement& placement);
  void remove(StreamId stream);
  void renumber(StreamId from, StreamId to);
  void catalog_is_current(uint64_t revision);
  /// The streams that wait for a current catalog.
  std::map<StreamId, Placement>& unplaced() { return unplaced_; }

  /// Starts the work for a replica that is new to this run, or has a new placement.
  void take_up(Replica& replica);
  void learn_placement(Replica& replica, const Placement& placement);
  /// Whether a peer's `placement` follows a recovery that this node's catalog lacks. Only the catalog can
  /// tell whether that history goes on, or was left behind. See journal/decisions/late-machines.md.
  bool is_past_unknown_recovery(const Replica& replica, const Placement& placement) const;
  void on_old_disk(bool may_have_twin);

 private:
  void forget(StreamId stream);
  void place_copy(Replica& replica, const Placement& placement);
  bool disputes(const Replica& replica, const Placement& later) const;
  /// False if the replica is of another stream with the same id.
  bool take_token(Replica& replica, Token token);
  void adopt(StreamId stream, const Placement& placement, Standing standing);
  void note_all_streams_known();

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  const ClusterInfo& cluster_;
  const Parts parts_;
  /// The catalog's, at some moment of this run. No earlier run can have voted on anything placed after it.
  std::optional<uint64_t> current_revision_;
  std::map<StreamId, Placement> unplaced_;  ///< Invariant: empty once there is a `current_revision_`.
};

}  // namespace seamgrid::roundlog
