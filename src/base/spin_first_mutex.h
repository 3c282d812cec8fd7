#pragma once

#include <mutex>

#include "base/clock.h"

namespace seamgrid {

/// A mutex that is held for microseconds, with no system call. Sleeping for one costs about 25 µs of CPU
/// time, and on a busy host the sleeper may wait milliseconds for its core. So a thread sleeps only after
/// spinning for that long, which means that the holder has lost its own core.
class SpinFirstMutex {
 public:
  void lock() {
    constexpr Duration kSpin = std::chrono::microseconds(25);
    if (mutex_.try_lock()) return;
    for (const Time until = Clock::now() + kSpin; Clock::now() < until;) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

}  // namespace seamgrid
