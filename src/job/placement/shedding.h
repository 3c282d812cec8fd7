#pragma once

#include "catalog/cells.h"
#include "catalog/changes.h"
#include "job/placement/hand_overs.h"

namespace seamgrid {

/// Evens out the work between cells, as when one is short of fit machines. See
/// journal/decisions/placement-by-work.md.
///
/// A busy generator asks its *stand-ins* in turn: in each of the next few
/// cells, the machine that could best take its place in a stream. One that has room chooses a stream, and
/// counts it as its own from then on, so many that ask at once don't overfill it. The catalog gives it a
/// replica, and `HandOvers` the stream.
///
/// A stream is shed only while all its replicas are in one cell, so it has one stand-in at most. A machine of
/// that cell that lacks a copy is asked in the same way, which gives work to one that returns after it was
/// replaced.
class Shedding {
 public:
  /// Asking twice does no harm.
  using MoveReplica = std::function<void(const ReplaceReplica&)>;

  Shedding(NodeId self, KnownStreams& streams, const Crew& crew, HandOvers& hand_overs, SendTakeoverMail send,
           MoveReplica move)
      : self_(self),
        streams_(streams),
        crew_(crew),
        hand_overs_(hand_overs),
        send_(std::move(send)),
        move_(std::move(move)) {}

  void set_cells(Cells cells);
  const std::vector<NodeId>& stand_ins() const { return stand_ins_; }
  /// `ready` are the runs whose streams this generator could take.
  void on_mail(NodeId from, const RoomRequest& request, const std::vector<RunTag>& ready, Time now);
  void on_mail(NodeId from, const RoomAnswer& answer, Time now);
  void review(Time now);

 private:
  /// Nothing if the stream would be more crowded, or would have to wait for its newcomer.
  std::optional<ReplaceReplica> move_of(const StreamRecord& stream, NodeId newcomer, Time now) const;
  void keep_promises(Time now);
  RoomRequest request_for(NodeId newcomer, Time now) const;

  const NodeId self_;
  KnownStreams& streams_;
  const Crew& crew_;
  HandOvers& hand_overs_;
  const SendTakeoverMail send_;
  const MoveReplica move_;
  Cells cells_{std::map<NodeId, Member>(), 0};
  std::vector<NodeId> stand_ins_;  ///< Invariant: each is in another cell, and none in this node's.
  size_t requests_ = 0;
  Time next_request_;
};

}  // namespace seamgrid
