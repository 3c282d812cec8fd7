#pragma once

#include <deque>

#include "base/pack.h"
#include "net/framing.h"

namespace seamgrid {

/// Frames on their way out, each after its length. Large blobs are shared and not copied, and the rest is
/// kept in small parts. So a backlog needs little new memory, which the system may be slow to find: a sender
/// that waited for it would fall further behind.
class FrameQueue {
 public:
  void push_greeting();
  /// The frame is `start`, and then the `rest`, which other queues may share.
  void push(ByteView start, std::span<const Blob> rest = {});
  /// The frame is what `pack` makes of the value.
  template <class T>
  void push_packed(const T& value) {
    const size_t begin = begin_frame(open_);
    const size_t shared_before = shared_.size();
    pack(value, open_, shared_);
    end_frame(begin, shared_before);
  }
  /// Moves all of `other` to the end of this.
  void splice(FrameQueue& other);

  size_t size() const { return size_; }
  /// The first bytes, up to `most` of them. The views are valid until those bytes are dropped.
  void peek(size_t most, std::vector<ByteView>& views);
  /// Only bytes that `peek` has given.
  void drop(size_t count);

 private:
  void end_frame(size_t begin, size_t shared_before);
  void close_open_part();

  std::deque<Blob> parts_;
  Bytes open_;                      ///< Follows `parts_`.
  std::vector<SharedBlob> shared_;  ///< Left out of `open_`.
  size_t size_ = 0;
};

}  // namespace seamgrid
