#pragma once

#include <map>
#include <set>

#include "log/replication/repair.h"

namespace seamgrid::roundlog {

/// A replica that rejoins answers its writer's latest probe once it is level, which is as safe as any late
/// message. A writer sends at once all that an answer lacks, and the writers of a node that was away probe at
/// the same moments. This way the rounds come through `Repair`, at its pace. See
/// journal/decisions/returns.md.
class HeldProbes {
 public:
  struct Probe {
    ClientId client = 0;
    Request request;
  };

  HeldProbes(Store& store, Host& host, Repair& repair) : store_(store), host_(host), repair_(repair) {}

  /// For a replica that starts without its vote.
  void expect(StreamId stream) { unfed_.insert(stream); }
  void forget(StreamId stream);
  /// False if the request is to be served now.
  bool hold(const Replica& replica, ClientId client, const Request& request);
  /// Call it at each tick, and serve what it gives.
  std::vector<Probe> release();

 private:
  struct Held {
    Probe probe;
    Time came;
    Index commit = 0;   ///< The writer's.
    Time commit_since;  ///< When a probe first had that.
    bool has_fetched = false;
  };

  bool must_wait(const Replica& replica, Held& held);

  Store& store_;
  Host& host_;
  Repair& repair_;
  std::set<StreamId> unfed_;       ///< They have answered no append since they started.
  std::map<StreamId, Held> held_;  ///< Invariant: each is in `unfed_`, and has a replica.
};

}  // namespace seamgrid::roundlog
