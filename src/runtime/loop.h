#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/clock.h"

namespace seamgrid {

/// Calls its task at the time that was last set. Destroying it cancels that, even from inside the task. It
/// must not outlive its loop.
class Timer {
 public:
  virtual ~Timer() = default;

  /// Replaces any earlier time. The task is never called from inside this.
  virtual void set(Time due) = 0;
};

/// An event loop: one thread that runs callbacks, in turns. Code on it takes time, threads and chance from
/// here alone, so that a test can simulate all three. Only `now` and `post` may be called from other threads.
class Loop {
 public:
  using Task = std::function<void()>;

  virtual ~Loop() = default;

  virtual Time now() const = 0;
  /// Runs `task` on the loop. One thread's tasks run in order. It takes no lock.
  virtual void post(Task task) = 0;
  /// Runs `task` at the end of this turn, when all that has arrived is handled. So one write can answer it
  /// all.
  virtual void defer(Task task) = 0;
  virtual std::unique_ptr<Timer> make_timer(Task task) = 0;
  /// Runs `work`, which may block, on another thread, and then `then` on the loop. `work` must own what it
  /// uses, since the loop doesn't wait for it to end.
  virtual void offload(Task work, Task then) = 0;
  /// 64 random bits, never 0.
  virtual uint64_t random() = 0;
};

}  // namespace seamgrid
