#pragma once

#include "log/replication/doubts.h"
#include "log/replication/rejoin.h"

namespace seamgrid::roundlog {

/// What a replica takes from its peers' summaries and copies, and what it sets aside first if their history
/// may be another.
class Learner {
 public:
  Learner(const ServiceOptions& options, Store& store, Host& host, const ClusterInfo& cluster, Repair& repair,
          Rejoin& rejoin, Doubts& doubts)
      : options_(options),
        store_(store),
        host_(host),
        cluster_(cluster),
        repair_(repair),
        rejoin_(rejoin),
        doubts_(doubts) {}

  /// Takes from another replica all that only ever grows, except the placement.
  void absorb(Replica& replica, const Summary& other);
  /// The replica must have absorbed the copy's summary.
  void take_copy(NodeId from, Replica& replica, const Copy& copy);
  /// The replica's log has just been seen to be the voters'.
  void note_checked(Replica& replica, uint64_t recovered_until);
  /// See `Service::catalog_missed_move`.
  bool is_missed(const Replica& replica) const;

 private:
  uint64_t last_recovery(const Summary& other) const;
  /// Two replicas with one number drop their entries for each other's. So it passes only between voters, once
  /// each has the other's log.
  void learn_resumption(Replica& replica, const Summary& other);
  /// The number goes with the entries: the replica's log has just become a part of the source's.
  void take_resumption(Replica& replica, const Summary& source, bool has_skipped);
  /// Whether the copy would take a whole replica past its rounds, with no mark to compare them by.
  bool would_skip(const Replica& replica, const Copy& copy) const;
  /// Sets its rounds aside if the source may never have had them.
  void before_skip(Replica& replica, const Summary& source);
  /// For entries that the source's log isn't known to have. They may have been acknowledged, even if the
  /// replica never heard so.
  void before_drop(Replica& replica, const Summary& source);
  /// The replica's entries are accounted for. The change to its log saves this.
  static void join_history(Replica& replica, const Summary& source);
  bool is_full();
  static Progress furthest_read(const Summary& other);
  /// A cursor passes only with its rounds. Or the replica might yet copy another history's, which it would
  /// hide.
  bool must_copy_first(const Replica& replica, const Summary& other);
  /// Returns whether a promise or the cursor has grown.
  bool take_progress(Replica& replica, const Summary& other);
  /// Those that `take_progress` passed over, while the replica lacked the log that it has just copied.
  void take_cursors(Replica& replica, const Summary& source);
  /// Whether what the other has released is known to be this replica's rounds.
  bool has_read_same_rounds(const Replica& replica, const Summary& other) const;

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  const ClusterInfo& cluster_;
  Repair& repair_;
  Rejoin& rejoin_;
  Doubts& doubts_;
};

}  // namespace seamgrid::roundlog
