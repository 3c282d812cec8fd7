#pragma once

#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// The copies that the catalog has placed elsewhere. Each may be the last, so it stays, without a say,
/// until a quorum of the present ones vote and hold its rounds.
class LeftOut {
 public:
  LeftOut(Store& store, Host& host, Peers& peers) : store_(store), host_(host), peers_(peers) {}

  void begin(Replica& replica, uint64_t recovered_until);
  void forget(StreamId stream);
  void tick();
  /// Whether the copy may now go.
  bool on_response(NodeId from, const Replica& replica, const RecoveryResponse& response);
  /// For a copy that may go: whether the replicas have its rounds, or had them, and not just as many others.
  bool was_taken_over(const Replica& replica) const;

  std::vector<StreamId> streams() const;
  /// Those whose present replicas vote without the copy's rounds.
  std::vector<StreamId> streams_in_doubt() const;
  /// Whether they have gone on with other rounds, so that they can't take the copy's.
  bool is_given_up(StreamId stream) const;

 private:
  struct Answer {
    Summary summary;
    std::optional<Mark> mark;
    bool known_old = false;
  };

  struct Question {
    Index commit = 0;  ///< The copy's, when it was left out.
    /// Its commit point then, or its end after a recovery, which may have lost an acknowledged tail.
    Mark mark;
    uint64_t recovered_until = 0;
    Time due;
    Duration interval{};
    std::map<NodeId, Answer> voters;  ///< By their latest answers under the copy's placement.
  };

  template <class Predicate>
  bool quorum_says(const Replica& replica, Predicate agrees) const;

  Store& store_;
  Host& host_;
  Peers& peers_;
  std::map<StreamId, Question> copies_;
};

}  // namespace seamgrid::roundlog
