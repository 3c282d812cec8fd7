#include "pool/shm/doorbell.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace seamgrid::pool {

bool Doorbell::mark(uint32_t source) {
  rung_[source / 64].fetch_or(uint64_t{1} << (source % 64));
  return asleep_.load() != 0;
}

void Doorbell::ring(uint32_t source) {
  if (!mark(source)) return;
  wake_count_.fetch_add(1);
  syscall(SYS_futex, &wake_count_, FUTEX_WAKE, 1);
}

void Doorbell::ring(uint32_t source, int eventfd) {
  if (mark(source)) eventfd_write(eventfd, 1);
}

bool Doorbell::has_news() const {
  return std::ranges::any_of(rung_, [](const auto& word) { return word.load() != 0; });
}

bool Doorbell::try_sleep() {
  asleep_.store(1);
  return !has_news();
}

void Doorbell::wait(Duration spin) {
  if (spin > Duration::zero()) {
    for (const Time until = Clock::now() + spin; Clock::now() < until;) {
      if (has_news()) return;
    }
  }
  const uint32_t wakes = wake_count_.load();
  if (try_sleep()) syscall(SYS_futex, &wake_count_, FUTEX_WAIT, wakes, nullptr);
  wake_up();
}

}  // namespace seamgrid::pool
