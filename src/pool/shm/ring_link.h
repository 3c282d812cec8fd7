#pragma once

#include <functional>

#include "pool/link.h"
#include "pool/shm/ring.h"

namespace seamgrid::pool {

/// One end of a pair of rings.
class RingLink final : public Link {
 public:
  RingLink(Ring out, Ring in, std::function<void()> ring_peer)
      : out_(out), in_(in), ring_peer_(std::move(ring_peer)) {}

  void send(ByteView frame) override {
    out_.write(frame);
    ring_peer_();
  }

  /// Call it when the peer has rung. It passes on what has arrived, and sends what had to wait.
  template <class OnFrame>
  void serve(const OnFrame& on_frame) {
    const uint64_t before = in_.position();
    while (const Bytes* frame = in_.read()) on_frame(ByteView(*frame));
    const bool made_room = in_.position() != before && in_.writer_waits();
    if (out_.flush() || made_room) ring_peer_();
  }

 private:
  RingWriter out_;
  RingReader in_;
  std::function<void()> ring_peer_;
};

}  // namespace seamgrid::pool
