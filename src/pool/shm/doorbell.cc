#include "pool/shm/doorbell.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace seamgrid::pool {

void BellPush::ring() const {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (seems_watched()) return;
  bell_.rung_[source_ / 64].fetch_or(Doorbell::bit_of(source_));
  if (bell_.asleep_.load() == 0) return;
  if (eventfd_ >= 0) {
    eventfd_write(eventfd_, 1);
  } else {
    bell_.wake_count_.fetch_add(1);
    syscall(SYS_futex, &bell_.wake_count_, FUTEX_WAKE, 1);
  }
}

void Doorbell::stop_watching() {
  for (std::atomic<uint64_t>& word : watched_) word.store(0, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

bool Doorbell::has_news() const {
  return std::ranges::any_of(rung_, [](const auto& word) { return word.load() != 0; });
}

bool Doorbell::try_sleep() {
  asleep_.store(1);
  return !has_news();
}

void Doorbell::wait(std::optional<std::chrono::microseconds> most) {
  const auto microseconds = most.value_or(std::chrono::microseconds()).count();
  const timespec timeout{microseconds / 1'000'000, microseconds % 1'000'000 * 1000};
  const uint32_t wakes = wake_count_.load();
  if (try_sleep()) syscall(SYS_futex, &wake_count_, FUTEX_WAIT, wakes, most ? &timeout : nullptr);
  wake_up();
}

}  // namespace seamgrid::pool
