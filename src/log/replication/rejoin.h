#pragma once

#include "log/replication/repair.h"

namespace seamgrid::roundlog {

/// Wins back the vote of replicas that may have forgotten what they promised or saved. Each takes a new
/// incarnation, which voids its votes still in flight, and then copies the best of what its peers hold.
class Rejoin {
 public:
  Rejoin(const ServiceOptions& options, Store& store, Host& host, Peers& peers, Repair& repair)
      : options_(options), store_(store), host_(host), peers_(peers), repair_(repair) {}

  /// Starts afresh, if the replica is a member of its placement and doesn't vote.
  void begin(Replica& replica);
  void forget(StreamId stream) { attempts_.erase(stream); }
  void catalog_is_current() { catalog_is_current_ = true; }
  /// Asks again. Call it every so often while the replica doesn't vote.
  void retry(Replica& replica);
  /// Goes as far as the testimony so far, and the replica's log, allow.
  void advance(Replica& replica);

  void on_inquire(NodeId from, const Inquire& inquire);
  /// The replica must have absorbed the testimony's summary.
  void on_testimony(NodeId from, Replica& replica, const Testimony& testimony);

 private:
  struct Attempt {
    uint64_t nonce = 0;
    Incarnation incarnation = 0;  ///< 0 while it finds out the last.
    std::map<NodeId, Testimony> testimonies;
  };

  uint64_t fresh_nonce();
  void inquire(const Replica& replica, const Attempt& attempt);
  bool suffices(const Replica& replica, const Attempt& attempt) const;

  const ServiceOptions& options_;
  Store& store_;
  Host& host_;
  Peers& peers_;
  Repair& repair_;
  std::map<StreamId, Attempt> attempts_;
  uint64_t nonces_ = 0;
  bool catalog_is_current_ = false;
};

}  // namespace seamgrid::roundlog
