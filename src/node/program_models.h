#pragma once

#include "control/control_plane.h"
#include "node/held_streams.h"
#include "node/peers.h"

namespace seamgrid {

/// Keeps on this node's disk the new noise (rounds/named_model.h) of the programs that it holds: each model
/// that their batches name, and that of each side stream, which the next batch may name.
class ProgramModels {
 public:
  ProgramModels(const Loop& loop, const ControlPlane& control, HeldStreams& streams, ReadyModels& models,
                Peers& peers)
      : loop_(loop), control_(control), streams_(streams), models_(models), peers_(peers) {}

  /// Call it once `streams` has followed these changes.
  void on_catalog(const std::vector<StreamId>& changed);
  /// The same for this.
  void on_view(StreamId stream, const roundlog::StreamView& view);
  /// Their files have gone.
  void on_lost(const std::set<std::string>& ids);
  /// Call it every 100 ms or so.
  void fetch_missing();

  /// Whether the model is saved, and stays so for as long as a batch of the stream names it.
  bool has(StreamId stream, const std::string& id) const;

 private:
  struct Kept {
    uint64_t bytes = 0;  ///< 0 until it is known to be on the disk.
    Time due;            ///< For the next try. The end of time while one is under way.
  };
  struct Program {
    std::set<std::string> named;
    std::map<std::string, StreamRecord> sides;  ///< By their models' ids.
    std::map<std::string, Kept> kept;           ///< Invariant: just the ids of those two, and never none.
  };

  void review(StreamId stream);
  void fetch(StreamId stream, const std::string& id);
  void account(StreamId stream);

  const Loop& loop_;
  const ControlPlane& control_;
  HeldStreams& streams_;
  ReadyModels& models_;
  Peers& peers_;
  std::map<StreamId, Program> programs_;
  size_t fetches_ = 0;
};

}  // namespace seamgrid
