#pragma once

#include "log/replication/doubts.h"

namespace seamgrid::roundlog {

/// The copies that the catalog has placed elsewhere. Each may be the last, so it stays, without a say,
/// until a quorum of the present ones vote and hold its rounds.
class LeftOut {
 public:
  LeftOut(Store& store, Host& host, Peers& peers, Doubts& doubts)
      : store_(store), host_(host), peers_(peers), doubts_(doubts) {}

  void begin(Replica& replica, uint64_t recovered_until);
  void forget(StreamId stream);
  void tick();
  /// Whether the copy may now go. It has then been set aside, unless the replicas have or had its rounds.
  bool on_response(NodeId from, Replica& replica, const RecoveryResponse& response);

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

  /// The stream has resumed without the copy, and no mark has shown that it has all of the copy's entries.
  struct Inquiry {
    uint64_t since = 0;  ///< This node's stamp.
    Time until;
  };

  struct Question {
    Index commit = 0;  ///< The copy's, when it was left out.
    /// Its commit point then, or its end after a recovery, which may have lost an acknowledged tail.
    Mark mark;
    uint64_t recovered_until = 0;
    Time due;
    Duration interval{};
    std::map<NodeId, Answer> voters;  ///< By their latest answers under the copy's placement.
    std::optional<Inquiry> inquiry;   ///< It then asks for the mark at the copy's end.
  };

  /// Whether the replicas seem to have its rounds up to the question's mark, or to have had them, and not
  /// just as many others.
  bool was_taken_over(const Replica& replica) const;
  /// If old disks have lost only the copy's tail, and the replicas can still take that, it counts the tail as
  /// committed instead, and returns false.
  bool give_up(Replica& replica);
  /// Whether that voter has committed all of the copy's entries.
  static bool has_all(const Replica& replica, const Answer& answer);
  /// Whether the copy's holders have had the time to say if their disks are old.
  bool is_over(const Replica& replica, const Inquiry& inquiry) const;
  template <class Predicate>
  bool quorum_says(const Replica& replica, Predicate agrees) const;

  Store& store_;
  Host& host_;
  Peers& peers_;
  Doubts& doubts_;
  std::map<StreamId, Question> copies_;
};

}  // namespace seamgrid::roundlog
