#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// Keeps the journal within twice what the replicas hold, plus a few segments. It frees the oldest segment
/// first, after writing again whatever in it is still wanted, so that no stream pins the others' space.
/// Damaged segments go in the same way.
class Reclaimer {
 public:
  Reclaimer(const ServiceOptions& options, Store& store);

  /// Does a bounded amount of work. Call it whenever the disk has finished something, and on each tick.
  void step();

 private:
  /// True once the segment has no payload that is still wanted.
  bool move_entries(JournalSegment& segment);

  /// Call it only after that. True once no replica's state needs the segment.
  bool move_states(const JournalSegment& segment);

  /// False if the entry must wait, for the disk or for a good copy.
  bool move_entry(Replica& replica, Index index);

  /// Removes the files of retired segments in which nothing is left behind.
  void remove_unneeded();

  const ServiceOptions& options_;
  Store& store_;
  bool loading_ = false;
  StreamId next_state_ = 0;  ///< Invariant: no replica before this needs the oldest segment.
  uint64_t last_retiring_frame_ = 0;
  std::set<uint64_t> kept_;  ///< Retired segments whose files stay.
};

}  // namespace seamgrid::roundlog
