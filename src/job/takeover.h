#pragma once

#include <set>

#include "base/clock.h"
#include "control/job_messages.h"
#include "rounds/batch.h"

namespace seamgrid {

/// Decides which of the jobs' streams one generator bids for. It needs no catalog beyond their records, and
/// has no clock or socket of its own.
///
/// A stream is vacant when a majority of its replicas has heard nothing of it from any client. That is Raft's
/// pre-vote: a generator that is cut off never bids, and so evicts nobody. The first replica that answers
/// takes it. Views that differ can only cost a second bid, since the log's epochs decide who has the stream.
class Takeover {
 public:
  /// A stream that is placed on this node, of a run whose devices are loaded, and that this generator hasn't.
  struct Candidate {
    const StreamRecord* record;
    bool has_started;   ///< Its run's clocks have.
    Round backlog = 0;  ///< See `RunShare::backlog`.
  };
  struct Bid {
    const StreamRecord* record;
    Time last_heard;  ///< Its last generator, by a majority.
  };

  explicit Takeover(NodeId self) : self_(self) {}

  /// What a node, this one included, has said of its replicas. `ready` are the runs that its generator has
  /// loaded.
  void on_answer(NodeId node, const std::vector<StreamSighting>& streams, std::set<RunTag> ready, Time now);

  struct Decision {
    std::vector<Bid> bids;
    std::set<NodeId> to_ask;
  };
  Decision decide(const std::vector<Candidate>& candidates, Time now);

 private:
  struct Answer {
    Time time;
    std::map<StreamId, Duration> unused;
    std::set<StreamId> done;
    std::set<RunTag> ready;
  };
  struct Watch {
    Time since;  ///< It has been a candidate, and not behind, from then on.
    std::optional<Time> vacant_since;
    std::optional<std::pair<Time, Round>> backlog;  ///< When it was last measured, while it is behind.
    bool is_stuck = false;  ///< By its last two measurements, it won't soon catch up where it is.
  };

  /// Null unless the node has answered lately, and holds the stream.
  const Answer* fresh_answer(NodeId node, StreamId stream, Time now) const;
  static void watch_backlog(Round backlog, Watch& watch, Time now);
  void consider(const Candidate& candidate, Watch& watch, Time now, Decision& decision) const;

  const NodeId self_;
  std::map<NodeId, Answer> answers_;
  std::map<StreamId, Watch> watches_;  ///< Invariant: of the last call's candidates, less its bids.
};

}  // namespace seamgrid
