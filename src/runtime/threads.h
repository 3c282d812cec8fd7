#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"

namespace seamgrid {

/// Runs tasks that may block, starting them in order. Destroying it waits for those that have started, and
/// drops the rest.
class ThreadPool {
 public:
  virtual ~ThreadPool() = default;

  virtual void run(std::function<void()> task) = 0;
};

/// Repeats a step that may block, until it is destroyed. Declare it after all that the step uses.
class Repeater {
 public:
  /// Returns how long to rest before the next.
  using Step = std::function<Duration()>;

  virtual ~Repeater() = default;

  /// Cuts the current or the next rest short. Any thread may call it.
  virtual void wake() = 0;
};

/// The threads beside a `Loop`. They hand their results over with `Loop::post`.
class Threads {
 public:
  virtual ~Threads() = default;

  virtual std::unique_ptr<ThreadPool> make_pool(size_t threads) = 0;
  virtual std::unique_ptr<Repeater> repeat(Repeater::Step step) = 0;
};

}  // namespace seamgrid
