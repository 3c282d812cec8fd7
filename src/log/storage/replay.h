#pragma once

#include <map>

#include "log/storage/journal.h"

namespace seamgrid::roundlog {

/// What a journal held.
struct Replayed {
  JournalExtent extent;
  NodeRecord node;
  /// Each is `kRestarted`, or `kLost` if it was before or its entries don't add up.
  std::map<StreamId, Replica> replicas;
  /// A frame is missing that was once synced, as a later one shows. A torn last frame doesn't count.
  bool lost_frames = false;
};

/// Reads all segments, and removes those that aren't needed. Throws `Error` for an unknown version, or if the
/// disk can't be read.
Replayed replay_journal(Disk& disk);

}  // namespace seamgrid::roundlog
