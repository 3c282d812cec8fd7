#include "pool/shm/work_queue.h"

namespace seamgrid::pool {

void WorkQueue::push(Ticket first, std::span<const OrderPlace> gang) {
  // The first comes last, so that a worker that sees it sees them all.
  for (size_t index = gang.size(); index-- != 0;) {
    Entry& written = entry(first + index);
    written.offset.store(gang[index].offset, std::memory_order_relaxed);
    written.size.store(gang[index].size, std::memory_order_relaxed);
    written.index.store(index, std::memory_order_relaxed);
    written.gang_size.store(gang.size(), std::memory_order_relaxed);
    written.state.store(state_of(first + index, kOpen), std::memory_order_release);
  }
}

bool WorkQueue::close(Ticket ticket, uint32_t holder) {
  uint64_t open = state_of(ticket, kOpen);
  return entry(ticket).state.compare_exchange_strong(open, state_of(ticket, holder));
}

bool WorkQueue::has_entries() const {
  const Ticket head = head_.load();
  return entry(head).state.load() >= state_of(head, kOpen);
}

std::optional<WorkQueue::Taken> WorkQueue::take(uint32_t worker) {
  while (true) {
    Ticket head = head_.load();
    const Entry& front = entry(head);
    if (front.state.load() < state_of(head, kOpen)) return std::nullopt;
    const uint32_t size = front.gang_size.load();
    const uint32_t front_index = front.index.load();
    // These two may be a later entry's, but only if this whole gang is closed. So the head moves only
    // past entries that were seen closed.
    for (uint32_t step = 0; step < size && front_index == 0; step++) {
      const uint32_t index = (worker + step) % size;
      const Entry& wanted = entry(head + index);
      if (wanted.state.load() != state_of(head + index, kOpen) || wanted.index != index) continue;
      const Taken taken{{wanted.offset, wanted.size}, head, index, wanted.gang_size};
      if (close(head + index, kFirstWorker + worker)) return taken;
    }
    Ticket next = head + 1;
    while (next < head + size && entry(next).state.load() > state_of(next, kOpen)) next++;
    if (head_.load() == head) head_.compare_exchange_strong(head, next);
  }
}

std::optional<uint32_t> WorkQueue::taker(Ticket ticket) const {
  const uint64_t holder = entry(ticket).state.load() - state_of(ticket, 0);
  if (holder < kFirstWorker || holder >= 1 << kHolderBits) return std::nullopt;
  return holder - kFirstWorker;
}

}  // namespace seamgrid::pool
