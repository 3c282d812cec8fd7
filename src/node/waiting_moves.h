#pragma once

#include <functional>
#include <map>

#include "base/clock.h"
#include "protocol/messages.h"

namespace seamgrid {

/// Gives the catalog's placements to the log, but keeps a move from it until the newcomer has the model.
/// Till then the newcomer can't answer, so the stream would stop if one other replica failed.
///
/// The newcomer's log tells the other replicas once it is given the move. To the log, a wait is only a late
/// reading of the catalog, so ending one early is always safe.
class WaitingMoves {
 public:
  struct Handlers {
    std::function<bool(StreamId)> has_model;
    std::function<bool(NodeId)> is_down;
    /// The version of the placement that the log goes by, if it has the stream.
    std::function<std::optional<uint64_t>(StreamId)> in_force;
    std::function<void(StreamId, const roundlog::Placement&)> place;
  };

  WaitingMoves(NodeId self, Handlers handlers) : self_(self), handlers_(std::move(handlers)) {}

  void place(StreamId stream, const roundlog::Placement& placement, Time now);
  void remove(StreamId stream) { waiting_.erase(stream); }
  /// Call it before the log gets the request, whose sender may have read the move in the catalog.
  void on_request(const roundlog::Request& request);
  /// Call it when a model has become ready, and every 100 ms or so.
  void review(Time now);

 private:
  struct Move {
    roundlog::Placement placement;
    Time since;
  };

  bool must_wait(StreamId stream, const Move& move, Time now) const;

  const NodeId self_;
  const Handlers handlers_;
  std::map<StreamId, Move> waiting_;
};

}  // namespace seamgrid
