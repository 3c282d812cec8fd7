#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/fields.h"
#include "base/file.h"

namespace seamgrid::roundlog {

/// Writes start and end at multiples of this, so that none touches a block that holds synced data.
constexpr size_t kDiskBlock = 4096;

struct Location {
  uint64_t segment = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  SG_FIELDS(segment, offset, size)
  bool operator==(const Location&) const = default;
};

/// Puts all of a write's bytes in the disk's own buffer. It may run on any thread.
using Fill = std::function<void(std::span<uint8_t>)>;

/// A frame that a journal has synced. Each run starts a segment with a random number, so a journal that lacks
/// the segment or ends before the frame has gone back.
struct Milestone {
  uint64_t segment = 0;
  uint64_t frame = 0;
};

/// What the files show of where they come from. A snapshot of a whole disk shows nothing in them.
struct Provenance {
  uint64_t mark = 0;                      ///< From `Disk::mark_as_original`, or 0 if they have none.
  bool copied = false;                    ///< Something else has changed them, if only their modes or times.
  Duration written_in = Duration::max();  ///< From the last segment's birth to its last write.
};

enum class ReadFrom : uint8_t {
  kAnywhere,
  kMedium,  ///< Not from the system's cache, which may hide damage or keep a bad read.
};

/// Numbered segment files. Callbacks run on the caller's thread, never from inside a method, and not after
/// the disk is destroyed.
class Disk {
 public:
  virtual ~Disk() = default;

  // These may block, and are for starting up. What they return is durable.

  /// In increasing order.
  virtual std::vector<uint64_t> segments() = 0;
  /// Shorter than asked for only if the segment is. Throws `Error` if it can't be read, or gives zeros for a
  /// few bad blocks.
  virtual Blob read_now(const Location& location) = 0;
  /// Those so far. Their segments are kept, as by `keep_copy`.
  virtual std::vector<Location> bad_blocks() const { return {}; }
  /// `last_segment` has the journal's last frame.
  virtual Provenance provenance(uint64_t /*last_segment*/) const { return {}; }
  /// What an earlier run gave to `witness`, unless the machine has rebooted since.
  virtual std::optional<Milestone> witnessed() const { return std::nullopt; }
  /// Moves all segments to where no run will find them, and deletes nothing. Only before the first write.
  virtual void set_aside() = 0;

  /// Writes and syncs, one write at a time; offset 0 creates the segment, which may hold a removed
  /// segment's bytes beyond those written. The error is empty on success.
  virtual void write(const Location& location, Fill fill, std::function<void(std::string error)> done) = 0;
  /// Has the machine remember it outside the disk, before this returns.
  virtual void witness(const Milestone& /*reached*/) {}
  /// A location that can't be read comes back short.
  virtual void read(std::vector<Location> locations, ReadFrom source,
                    std::function<void(std::vector<Blob>)> done) = 0;
  /// Keeps the segments as they are by then where no run will find them, however they are removed later.
  /// What is kept under a `name` can be deleted again, by any run.
  virtual void keep_copy(std::optional<uint64_t> /*name*/) {}
  virtual void drop_copy(uint64_t /*name*/) {}
  /// Later runs won't take these files for copies, but will any copy of them. The mark is above `after`.
  virtual void mark_as_original(uint64_t /*after*/, const std::function<void(uint64_t mark)>& /*on_marked*/) {
  }
  /// Whether the writes to come will let segments be removed. Only then does a full disk use its reserve.
  virtual void set_freeing(bool /*is_freeing*/) {}
  /// Unfinished reads of it may return anything.
  virtual void remove(uint64_t segment) = 0;
};

/// Runs a function on the node's thread, as `Loop::post` does. It is called from other threads.
using Post = std::function<void(std::function<void()>)>;

/// Segments in `directory`, which is created if need be, served by threads of their own. Throws `Error`.
/// `read_now` passes over bad blocks only if other nodes have copies.
std::unique_ptr<Disk> open_file_disk(const Path& directory, Post post, bool has_copies = false);

}  // namespace seamgrid::roundlog
