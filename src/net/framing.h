#pragma once

// Each direction of a connection is "SEAMGR", a 2-byte wire version, and then frames, each after its 4-byte
// length. Integers are little-endian.

#include <optional>

#include "base/bytes.h"

namespace seamgrid {

void append_greeting(Bytes& out);
/// Leaves room for a frame's length, and returns its offset.
size_t begin_frame(Bytes& out);
/// `size` includes that room.
void finish_frame(Bytes& out, size_t offset, size_t size);

/// Cuts received bytes into frames. Its memory follows the bytes that came, not the lengths that they claim.
class FrameReader {
 public:
  /// Where to receive into. Invalidates the frames returned so far.
  std::span<uint8_t> space();
  void received(size_t count) { end_ += count; }
  /// The next whole frame. Throws `Error` for a foreign greeting or an oversized frame.
  std::optional<ByteView> next();
  bool greeted() const { return greeted_; }

 private:
  Bytes buffer_;
  size_t begin_ = 0;  ///< The unread bytes are begin_ up to end_.
  size_t end_ = 0;
  bool greeted_ = false;
};

}  // namespace seamgrid
