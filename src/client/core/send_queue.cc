#include "client/core/send_queue.h"

namespace seamgrid {

void SendQueue::drain_to(NodeLink& link) {
  while (size() != urgent_.size() && link.queued_bytes() < 2 * kPartBytes) {
    if (older_.empty()) {
      link.send(rounds_);
    } else {
      older_bytes_ -= older_.front().size();
      link.send(older_.front());
      older_.pop_front();
    }
  }
  if (urgent_.size() != 0) link.send(urgent_);
  if (size() == 0 || std::exchange(awaits_room_, true)) return;
  link.when_written([this, &link] {
    awaits_room_ = false;
    drain_to(link);
  });
}

}  // namespace seamgrid
