#pragma once

// A segment is a run of frames, and a frame is what one sync writes: a header, records with their payloads,
// and a trailer that ends at a block's end. The trailer repeats all but the payloads, and the next frame
// repeats the trailer, so that damage in one place costs at most the payloads there, which peers can replace
// (protocol-aware recovery, as in CTRL). docs/internals/log.md has the layout.

#include <functional>
#include <map>
#include <utility>

#include "log/given_up.h"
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
  std::optional<Omitted> omitted;
  SG_FIELDS(stream, mark, uncommitted, extent, closes, payload_size, omitted)
};

/// Replaces the stream's last, and drops its entries outside `start` to `end`.
struct StateRecord {
  StreamId stream = 0;
  Votes votes;
  bool lost = false;
  Checkpoint start;
  Index commit = 0;
  Mark end;
  Blob label;
  ModelRuns model_runs;
  std::map<Index, Location> left_behind;  ///< Those entries' own records have no payload.
  SG_FIELDS(stream, votes, lost, start, commit, end, label, model_runs, left_behind)
};

struct DropRecord {
  StreamId stream = 0;
  StreamId becomes = 0;  ///< If it is set, the stream's records so far count as this one's.
  SG_FIELDS(stream, becomes)
};

struct NodeRecord {
  /// The journal has a state, if only a lost one, for each stream on which this node has a vote that matters.
  bool knows_all_streams = false;
  /// For the first release, whose stamp is this plus the number of the journal's last frame.
  uint64_t stamp_offset = 0;
  std::vector<std::pair<NodeId, Stamp>> witnessed;
  /// Frames missing before this one have been noticed, and all streams marked lost for them.
  uint64_t damage_known_until = 0;
  ClusterId cluster = 0;  ///< 0 in a new journal, and in one from before clusters had identities.
  /// Grows a few times a second. Invariant: `told_others`, and each count in `told`, <= `stamp`.
  uint64_t stamp = 0;
  /// The greatest stamp that each peer may have heard from this disk, if it is above `told_others`.
  std::map<NodeId, uint64_t> told;
  uint64_t told_others = 0;
  bool known_old = false;      ///< See `DiskAge`.
  bool has_lost_data = false;  ///< Perhaps, ever. So a replica that is empty may not always have been.
  uint64_t saved_catalog = 0;  ///< The revision that the catalog's copy beside the journal had reached.
  GivenUp given_up;
  uint64_t found_old_at = 0;  ///< See `Hello`.
  std::vector<Doubt> doubts;  ///< No more than `GivenUp::kMostListed`.
  /// See `Provenance` and `Disk::witnessed`. It lasts until every stream in the catalog has a state.
  bool copied = false;
  uint64_t marked = 0;  ///< By the last `Disk::mark_as_original`.
  /// The name of a copy of the journal that is kept only in case a disk proves old, if `copy_awaits` has any.
  uint64_t copy_for_now = 0;
  /// These have yet to compare their disks with a heartbeat from after these stamps.
  std::map<NodeId, uint64_t> copy_awaits;
  bool is_suspect = false;  ///< See `DiskAge`.
  SG_FIELDS(knows_all_streams, stamp_offset, witnessed, damage_known_until, cluster, stamp, told, told_others,
            known_old, has_lost_data, saved_catalog, given_up, found_old_at, doubts, copied, marked,
            copy_for_now, copy_awaits, is_suspect)
};

using Record = std::variant<EntryRecord, StateRecord, DropRecord, NodeRecord>;

struct Frame {
  enum class Condition : uint8_t {
    kSound,
    kRestored,     ///< It was damaged, but is whole with what its trailer repeats.
    kBadPayloads,  ///< Damaged or torn. Its records are right, but not all of their payloads.
  };

  uint64_t number = 0;      ///< Counts from 1 without gaps, over all segments.
  uint64_t first_live = 0;  ///< Frames before this one are no longer needed.
  size_t offset = 0;        ///< In its segment.
  Blob bytes;               ///< The header and the records.
  Condition condition = Condition::kSound;
  bool has_trailer = false;  ///< A sound one, of its own or in the next frame.
};

/// A frame that is being filled, or written. It only refers to its payloads, so that the disk's thread is the
/// one to copy and hash them.
class FrameBuffer {
 public:
  /// Gives it a header, which is all that a frame needs.
  void begin();
  /// Returns the payload's offset in the frame.
  size_t add(const Record& record, const Blob& payload);
  /// `previous` is the frame before it in the segment, if there is one, and has been through `lay_out`.
  void finish(uint64_t segment, uint64_t number, uint64_t first_live, const FrameBuffer* previous = nullptr);
  /// Gives a finished frame's `size` bytes. Another thread may call `size` meanwhile.
  void lay_out(std::span<uint8_t> out);
  /// Keeps the capacity.
  void clear();

  /// 0 until it is begun, or has a record.
  size_t size() const { return size_; }

 private:
  struct Payload {
    size_t after = 0;  ///< So many bytes of `records_`.
    Blob bytes;
  };

  Bytes records_;
  std::vector<Payload> payloads_;
  size_t content_size_ = 0;  ///< Of the header, `records_` and `payloads_`.
  size_t size_ = 0;          ///< The same, and once it is finished, the padding and trailers too.
  uint64_t segment_ = 0;
  uint64_t number_ = 0;
  uint64_t first_live_ = 0;
  Bytes earlier_;  ///< The previous frame's records and trailer.
  Bytes trailer_;  ///< Set by `lay_out`.
};

/// The frames of a segment, skipping all else. Throws `Error` on a sound frame of another version.
std::vector<Frame> find_frames(uint64_t segment, const Blob& bytes);
/// Gives each payload's place in the frame. Throws `Error` if the records are malformed.
void for_each_record(const Frame& frame,
                     const std::function<void(Record&, size_t offset, size_t size)>& visit);

}  // namespace seamgrid::roundlog
