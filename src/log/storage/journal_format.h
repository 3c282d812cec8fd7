#pragma once

// A segment is a run of frames, and a frame is what one sync writes: a header, records, and zeros up to a
// block's end. A frame counts whole or not at all. docs/log.md has the layout.

#include <functional>
#include <utility>

#include "log/storage/replica.h"

namespace seamgrid::roundlog {

constexpr uint32_t kJournalVersion = 1;

/// Its payload follows it. A later record for the same index replaces it.
struct EntryRecord {
  StreamId stream = 0;
  Mark mark;              ///< After the entry.
  Index uncommitted = 0;  ///< Of the entries up to `mark`, this many weren't known to be committed.
  Extent extent;
  bool closes = false;
  uint32_t payload_size = 0;
  SG_FIELDS(stream, mark, uncommitted, extent, closes, payload_size)
};

/// Replaces the stream's last, and drops its entries outside `start` to `end`.
struct StateRecord {
  StreamId stream = 0;
  Votes votes;
  bool lost = false;
  Checkpoint start;
  Index commit = 0;
  Mark end;
  SG_FIELDS(stream, votes, lost, start, commit, end)
};

struct DropRecord {
  StreamId stream = 0;
  SG_FIELDS(stream)
};

struct NodeRecord {
  /// The journal has a state, if only a lost one, for each stream on which this node has a vote that matters.
  bool knows_all_streams = false;
  /// Added to a frame's number to make a stamp, so that stamps keep growing after a disk is lost.
  uint64_t stamp_offset = 0;
  std::vector<std::pair<NodeId, Stamp>> witnessed;
  /// Frames missing before this one have been noticed, and all streams marked lost for them.
  uint64_t damage_known_until = 0;
  SG_FIELDS(knows_all_streams, stamp_offset, witnessed, damage_known_until)
};

using Record = std::variant<EntryRecord, StateRecord, DropRecord, NodeRecord>;

struct Frame {
  uint64_t number = 0;      ///< Counts from 1 without gaps, over all segments.
  uint64_t first_live = 0;  ///< Frames before this one are no longer needed.
  ByteView records;
};

/// Makes `frame` an empty frame, keeping its capacity.
void begin_frame(Bytes& frame);
/// Returns the payload's offset in the frame.
size_t add_record(Bytes& frame, const Record& record, ByteView payload);
void finish_frame(Bytes& frame, uint64_t segment, uint64_t number, uint64_t first_live);

/// The sound frames of a segment, skipping all else. Throws `Error` on a sound frame of another version.
std::vector<Frame> find_frames(uint64_t segment, ByteView bytes);
/// `payload` lies within the segment. Throws `Error` if the records are malformed.
void for_each_record(const Frame& frame, const std::function<void(Record&, ByteView payload)>& visit);

}  // namespace seamgrid::roundlog
