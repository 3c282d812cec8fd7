#include "client/change_signal.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

namespace seamgrid {
namespace {

constexpr Duration kLongestSleep = std::chrono::milliseconds(100);

}  // namespace

void ChangeSignal::notify() {
  changes_++;
  if (sleepers_ != 0) syscall(SYS_futex, &changes_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

bool ChangeSignal::wait(Duration timeout, const std::function<bool()>& done,
                        const std::function<void()>& check_interrupt) {
  for (Time start{};;) {
    const uint32_t seen = changes_;
    if (done()) return true;
    if (timeout <= Duration::zero()) return false;
    const Time now = Clock::now();
    if (start == Time()) start = now;
    if (now - start >= timeout) return false;
    const timespec sleep{
        .tv_nsec = std::chrono::nanoseconds(std::min(timeout - (now - start), kLongestSleep)).count()};
    sleepers_++;
    syscall(SYS_futex, &changes_, FUTEX_WAIT_PRIVATE, seen, &sleep);
    sleepers_--;
    if (check_interrupt) check_interrupt();
  }
}

}  // namespace seamgrid
