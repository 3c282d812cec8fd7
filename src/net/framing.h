#pragma once

// Each direction of a connection is "SEAMGR", a 2-byte wire version, and then frames, each after its 4-byte
// length. A frame ends in the 8-byte checksum of its other bytes. Integers are little-endian.

#include <optional>

#include "base/pack.h"

namespace seamgrid {

void append_greeting(Bytes& out);
/// Leaves room for a frame's length, and returns its offset.
size_t begin_frame(Bytes& out);
/// Adds the length and the checksum. `shared`, from `shared_before` on, are the frame's bytes that were left
/// out of `out`. Returns the size of it all. Of a frame past `kMaxFrameBytes` only a length is left, at which
/// the peer ends the connection.
size_t finish_frame(Bytes& out, size_t offset, std::vector<SharedBlob>& shared, size_t shared_before);

/// Cuts received bytes into frames. Its memory follows the bytes that came, not the lengths that they claim.
class FrameReader {
 public:
  /// Where to receive into. Invalidates the frames returned so far.
  std::span<uint8_t> space();
  void received(size_t count) { end_ += last_read_ = count; }
  /// The next whole frame, without its checksum. Throws `Error` for a foreign greeting, or a frame that is
  /// oversized or damaged.
  std::optional<ByteView> next();
  /// After `next` has given a frame: whether it would give another, or throw.
  bool has_next() const;
  bool greeted() const { return greeted_; }
  void skip_frames_over(size_t bytes) { longest_ = bytes; }

 private:
  void check_length_of_unfinished();

  Bytes buffer_;
  size_t begin_ = 0;  ///< The unread bytes are begin_ up to end_.
  size_t end_ = 0;
  size_t last_read_ = 0;
  // Of the reads within the frame at `begin_` that start with a sound one.
  bool has_doubted_length_ = false;
  uint32_t short_reads_ = 0;
  size_t longest_ = SIZE_MAX;
  size_t to_skip_ = 0;
  bool greeted_ = false;
};

}  // namespace seamgrid
