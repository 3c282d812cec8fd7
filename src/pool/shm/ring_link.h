#pragma once

#include <utility>

#include "pool/shm/doorbell.h"
#include "pool/shm/ring.h"

namespace seamgrid::pool {

/// One end of a pair of rings.
class RingLink {
 public:
  RingLink(Ring out, Ring in, BellPush peer) : out_(out), in_(in), peer_(peer) {}

  void send(ByteView frame) {
    out_.write(frame);
    peer_.ring();
  }

  /// Like `send`, but doesn't wait until the peer can see the frame, which takes a cache miss. So if the peer
  /// is just falling asleep it may miss the frame, and `confirm` must follow soon.
  void post(ByteView head, ByteView body) {
    in_.expect();
    out_.write(head, body);
    unconfirmed_ = peer_.seems_watched();
    if (!unconfirmed_) peer_.ring();
  }
  bool is_unconfirmed() const { return unconfirmed_; }
  void confirm() {
    if (std::exchange(unconfirmed_, false)) peer_.ring();
  }

  /// Whether `serve` may have anything to do.
  bool needs_serving() const { return in_.has_news() || out_.is_waiting(); }
  void prefetch() const { in_.prefetch(); }
  /// Call it when the peer has rung, or is watched. It passes on what has arrived, and sends what had to
  /// wait. Returns whether anything arrived.
  template <class OnFrame>
  bool serve(const OnFrame& on_frame) {
    if (out_.is_waiting() && out_.flush()) peer_.ring();
    if (!in_.has_news()) return false;
    while (const std::optional<ByteView> frame = in_.read()) on_frame(*frame);
    if (in_.made_room()) peer_.ring();
    return true;
  }

 private:
  RingWriter out_;
  RingReader in_;
  BellPush peer_;
  bool unconfirmed_ = false;
};

}  // namespace seamgrid::pool
