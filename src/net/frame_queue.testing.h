#pragma once

#include "net/frame_queue.h"

namespace seamgrid {

/// Empties the queue.
inline std::vector<Bytes> take_frames(FrameQueue& queue) {
  FrameQueue greeted;
  greeted.push_greeting();
  greeted.splice(queue);
  std::vector<Bytes> frames;
  std::vector<ByteView> views;
  for (FrameReader reader; greeted.size() != 0;) {
    const std::span<uint8_t> space = reader.space();
    greeted.peek(space.size(), views);
    auto end = space.begin();
    for (const ByteView view : views) end = std::ranges::copy(view, end).out;
    reader.received(end - space.begin());
    greeted.drop(end - space.begin());
    while (const auto frame = reader.next()) frames.emplace_back(frame->begin(), frame->end());
  }
  return frames;
}

}  // namespace seamgrid
