#pragma once

#include "log/replication/repair.h"

namespace seamgrid::roundlog {

/// Wins back the vote of replicas that may have forgotten what they promised or saved. Each takes a new
/// incarnation, which voids its votes still in flight, and then copies the best of what its peers hold.
class Rejoin {
 public:
  Rejoin(const ServiceOptions& options, Store& store, Peers& peers, Repair& repair)
      : options_(options), store_(store), peers_(peers), repair_(repair) {}

  /// Starts afresh, if the replica is a member of its placement and doesn't vote.
  void begin(Replica& replica);
  void forget(StreamId stream) { attempts_.erase(stream); }
  void catalog_is_current() { catalog_is_current_ = true; }
  /// Asks again. Call it every so often while the replica doesn't vote.
  void retry(Replica& replica);
  /// Goes as far as the responses so far, and the replica's log, allow.
  void advance(Replica& replica);

  /// The streams that wait although their replicas answer, since too few of those are whole.
  std::vector<StreamId> streams_in_doubt() const;
  /// Lets each replica that now waits go on from the best that any replica holds, once all have answered.
  void accept_losses();

  void on_request(NodeId from, const RecoveryRequest& request);
  /// The replica must have absorbed the response's summary.
  void on_response(NodeId from, Replica& replica, const RecoveryResponse& response);

 private:
  struct Attempt {
    uint64_t nonce = 0;
    Incarnation incarnation = 0;  ///< 0 while it finds out the last.
    std::map<NodeId, RecoveryResponse> responses;
    std::vector<NodeId> lately_answered;  ///< Since the last retry.
    /// For each replica, how many requests in a row it has left unanswered while a majority answered.
    std::map<NodeId, uint32_t> unanswered;
    bool accepts_losses = false;
  };

  /// What the replicas that answered amount to, this one included.
  struct Tally {
    size_t answered = 0;
    size_t whole = 0;
    size_t voters = 0;
    bool all_blank = true;
    bool rest_are_absent = true;
  };

  uint64_t fresh_nonce();
  void count_unanswered(const Replica& replica, Attempt& attempt) const;
  Tally tally(const Replica& replica, const Attempt& attempt) const;
  void send_requests(const Replica& replica, const Attempt& attempt);
  bool suffices(const Replica& replica, const Attempt& attempt) const;

  const ServiceOptions& options_;
  Store& store_;
  Peers& peers_;
  Repair& repair_;
  std::map<StreamId, Attempt> attempts_;
  uint64_t nonces_ = 0;
  bool catalog_is_current_ = false;
};

}  // namespace seamgrid::roundlog
