#pragma once

#include <map>

#include "log/storage/journal.h"

namespace seamgrid::roundlog {

/// Committed entries that lie beyond a hole in a replica's log, by index. Each has its payload, or else
/// follows from the one before it. The last of each unbroken run is known to be committed.
using Stranded = std::map<Index, Slot>;

/// What a journal held.
struct Replayed {
  JournalExtent extent;
  NodeRecord node;
  /// Each is `kRestarted`, or `kLost` if it was before or its entries don't add up.
  std::map<StreamId, Replica> replicas;
  std::map<StreamId, Stranded> stranded;  ///< None is empty, and each is of a lost replica.
  /// A frame is missing that was once synced, as a later one shows. A torn last frame doesn't count.
  bool lost_frames = false;
  uint32_t stamps_in_last_segment = 0;
};

/// Reads all segments, and removes those that aren't needed. Throws `Error` for an unknown version, for the
/// files of two journals, or if the disk can't be read.
Replayed replay_journal(Disk& disk);
[[noreturn]] void throw_mixed_journals();

}  // namespace seamgrid::roundlog
