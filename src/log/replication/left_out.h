#pragma once

#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// The copies that the catalog has placed elsewhere. Each may be the last, so it stays, without a say,
/// until a quorum of the present ones vote and hold its rounds.
class LeftOut {
 public:
  LeftOut(Store& store, Host& host, Peers& peers) : store_(store), host_(host), peers_(peers) {}

  void begin(Replica& replica);
  void forget(StreamId stream);
  void tick();
  /// Whether the copy may now go.
  bool on_response(NodeId from, const Replica& replica, const RecoveryResponse& response);

  std::vector<StreamId> streams() const;
  /// Those whose present replicas vote without the copy's rounds.
  std::vector<StreamId> streams_in_doubt() const;
  /// Whether they have gone on with other rounds, so that they can't take the copy's.
  bool is_given_up(StreamId stream) const;

 private:
  struct Question {
    Index commit = 0;  ///< The copy's, when it was left out.
    Time due;
    Duration interval{};
    std::map<NodeId, Summary> voters;  ///< By their latest answers under the copy's placement.
  };

  template <class Predicate>
  bool quorum_says(const Replica& replica, Predicate agrees) const;

  Store& store_;
  Host& host_;
  Peers& peers_;
  std::map<StreamId, Question> copies_;
};

}  // namespace seamgrid::roundlog
