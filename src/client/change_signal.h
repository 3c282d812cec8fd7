#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "base/clock.h"

namespace seamgrid {

/// Wakes the threads that wait for something to change. Unlike a condition variable it has no lock, so the
/// thread that notifies never sleeps. It is an event count, on a futex.
class ChangeSignal {
 public:
  void notify();

  /// Returns whether `done` came true in time. `check_interrupt`, if set, is called after each sleep, at
  /// least ten times a second, and may throw.
  bool wait(Duration timeout, const std::function<bool()>& done,
            const std::function<void()>& check_interrupt = {});

 private:
  std::atomic<uint32_t> changes_ = 0;
  std::atomic<uint32_t> sleepers_ = 0;
};

}  // namespace seamgrid
