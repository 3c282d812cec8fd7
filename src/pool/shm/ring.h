#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "pool/shm/cache_lines.h"

namespace seamgrid::pool {

/// A queue of bytes in shared memory, for one writer and one reader. It starts as zero bytes.
///
/// Frames of any size travel as records of whole cache lines, each published by a store to its first line. So
/// a short frame costs the reader one miss, and either end may be killed at any instruction and replaced: the
/// frame under way is lost or read again, and the later ones are intact. A frame of one record is read in
/// place.
class Ring {
 public:
  explicit Ring(std::span<uint8_t> memory);

  /// Empties the ring. Neither end may be in use.
  void reset();

 private:
  friend class RingWriter;
  friend class RingReader;

  /// The writer only looks at it when the ring seems full.
  struct alignas(128) Header {
    std::atomic<uint64_t> read;  ///< Cells, since the start.
    std::atomic<bool> writer_waits;
  };
  /// Starts each record. Invariant: what lies after the last record doesn't pass for the next one's tag.
  struct alignas(uint32_t) Tag {
    uint32_t size : 20;
    uint32_t starts_frame : 1;
    uint32_t ends_frame : 1;
    uint32_t lap : 10;  ///< That of its `Place`.
  };
  static constexpr size_t kCellBytes = kCacheLine;
  static size_t cells_for(size_t bytes) { return (sizeof(Tag) + bytes + kCellBytes - 1) / kCellBytes; }

  /// Where a record starts. No record runs past the ring's end.
  struct Place {
    uint64_t position;  ///< Cells, since the start.
    uint8_t* cell;
    uint32_t lap;  ///< Two values take turns. Neither is 0, or usual in a frame.

    std::atomic_ref<Tag> tag() const { return std::atomic_ref(*reinterpret_cast<Tag*>(cell)); }
    bool has_record() const { return tag().load(std::memory_order_acquire).lap == lap; }
    uint8_t* bytes() const { return cell + sizeof(Tag); }
  };
  Place place_of(uint64_t position) const;
  /// After a record of so many bytes.
  Place after(const Place& record, size_t bytes) const;
  size_t cells() const { return cells_.size() / kCellBytes; }
  size_t cells_from(const Place& place) const {
    return (cells_.data() + cells_.size() - place.cell) / kCellBytes;
  }
  /// After the last record written. The writer must be at rest.
  Place find_end() const;

  Header* header_;
  std::span<uint8_t> cells_;
};

/// Never blocks. What doesn't fit waits in this process, so the caller must bound what it has in flight.
class RingWriter {
 public:
  explicit RingWriter(Ring ring) : ring_(ring), next_(ring.find_end()), room_until_(next_.position) {}

  void write(ByteView frame) { write({}, frame); }
  /// One frame of both. `head` is shorter than a cache line.
  void write(ByteView head, ByteView body);
  /// Moves waiting bytes into the ring. Returns whether there were any that fit.
  bool flush();
  bool is_waiting() const { return !waiting_.empty(); }

 private:
  /// The bytes of the longest record that is known to fit now, with its tag.
  size_t room() const;
  bool find_room();
  void put_record(ByteView head, ByteView body, bool starts_frame, bool ends_frame);

  Ring ring_;
  Ring::Place next_;
  uint64_t room_until_;  ///< A position.
  std::deque<Bytes> waiting_;
  size_t sent_ = 0;  ///< Of the first waiting frame.
};

class RingReader {
 public:
  explicit RingReader(Ring ring) : ring_(ring), next_(ring.place_of(ring.header_->read)) {}

  /// Whether `read` would take anything from the ring.
  bool has_news() const { return next_.has_record(); }
  /// Starts fetching what has come, so that the misses of several rings overlap.
  void prefetch() const;
  /// Starts fetching what may have come.
  void expect() const;
  /// The next whole frame, aligned to four bytes. It is valid until the next call, which gives its room back.
  std::optional<ByteView> read();
  /// Whether the writer must be told that there is room. Ask after reading all.
  bool made_room();

 private:
  Ring ring_;
  Ring::Place next_;
  uint64_t asked_at_ = 0;  ///< The position when the writer was last asked whether it waits.
  Bytes frame_;            ///< One of several records.
  bool in_frame_ = false;  ///< `frame_` holds the start of an unfinished frame.
};

}  // namespace seamgrid::pool
