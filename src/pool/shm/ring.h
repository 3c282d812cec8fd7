#pragma once

#include <atomic>
#include <deque>

#include "base/bytes.h"

namespace seamgrid::pool {

/// A queue of bytes in shared memory, for one writer and one reader. It starts as zero bytes.
///
/// Frames of any size travel as records, each published by one store. So either end may be killed at any
/// instruction and replaced: the frame under way is lost, and the later ones are intact.
class Ring {
 public:
  explicit Ring(std::span<uint8_t> memory);

  /// Empties the ring. Neither end may be in use.
  void reset();

 private:
  friend class RingWriter;
  friend class RingReader;

  struct Header {
    alignas(64) std::atomic<uint64_t> written;  ///< Bytes, since the start.
    std::atomic<bool> writer_waits;
    alignas(64) std::atomic<uint64_t> read;
  };
  struct Record {
    uint32_t size;
    bool starts_frame;
    bool ends_frame;
  };

  void copy_in(uint64_t position, const void* from, size_t size);
  void copy_out(uint64_t position, void* to, size_t size) const;

  Header* header_;
  std::span<uint8_t> data_;
};

/// Never blocks. What doesn't fit waits in this process, so the caller must bound what it has in flight.
class RingWriter {
 public:
  explicit RingWriter(Ring ring) : ring_(ring) {}

  void write(ByteView frame);
  /// Moves waiting bytes into the ring. Returns whether there were any that fit.
  bool flush();

 private:
  /// Writes what fits of `frame` from `sent_` on. Returns whether that finished it.
  bool advance(ByteView frame);

  Ring ring_;
  std::deque<Bytes> waiting_;
  size_t sent_ = 0;  ///< Of the first waiting frame.
};

class RingReader {
 public:
  explicit RingReader(Ring ring) : ring_(ring) {}

  /// The next whole frame, valid until the next call, or null.
  const Bytes* read();
  /// The bytes taken from the ring so far.
  uint64_t position() const { return ring_.header_->read.load(std::memory_order_relaxed); }
  /// Whether the writer wants to hear that there is room.
  bool writer_waits() const { return ring_.header_->writer_waits.load(); }

 private:
  Ring ring_;
  Bytes frame_;
  bool in_frame_ = false;  ///< `frame_` holds the start of an unfinished frame.
};

}  // namespace seamgrid::pool
