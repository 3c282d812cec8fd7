#pragma once

#include "net/frame_queue.h"
#include "protocol/messages.h"

namespace seamgrid::wire {

/// A message as `pack` writes the variant that holds it, without copying it into one.
template <class Variant, class Message>
struct AsAlternative {
  const Message& message;

  template <size_t kIndex = 0>
  static constexpr size_t index() {
    if constexpr (std::is_same_v<std::variant_alternative_t<kIndex, Variant>, Message>) {
      return kIndex;
    } else {
      return index<kIndex + 1>();
    }
  }
  std::tuple<size_t, const Message&> fields() const { return {index(), message}; }
};

/// Queues the frame of a message of `ToNode` or of `FromNode`.
template <class Variant, class Message>
void encode(const Message& message, FrameQueue& out) {
  out.push_packed(AsAlternative<Variant, Message>{message});
}

/// The frame is valid until this thread's next call.
template <class Variant, class Message>
ByteView encode(const Message& message) {
  thread_local Bytes frame;
  if (frame.capacity() > kMaxBatchBytes) frame = Bytes();
  frame.clear();
  pack(AsAlternative<Variant, Message>{message}, frame);
  return frame;
}

/// Reads a `ToNode` or a `FromNode`. The frame may come from anyone: this throws `Error` if it is malformed.
template <class Variant>
Variant decode(ByteView frame);

}  // namespace seamgrid::wire
