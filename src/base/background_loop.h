#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/clock.h"

namespace seamgrid {

/// A thread that repeats a step until the loop is destroyed. Declare it after all that the step uses.
class BackgroundLoop {
 public:
  /// `step` returns how long to rest before the next.
  explicit BackgroundLoop(std::function<Duration()> step)
      : thread_([this, step = std::move(step)](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            const Duration rest = step();
            std::unique_lock lock(mutex_);
            signal_.wait_for(lock, stop, rest, [this] { return woken_; });
            woken_ = false;
          }
        }) {}

  /// Cuts the current or the next rest short.
  void wake() {
    const std::lock_guard lock(mutex_);
    woken_ = true;
    signal_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any signal_;
  bool woken_ = false;
  std::jthread thread_;
};

/// A value that several threads read and replace.
template <class T>
class Guarded {
 public:
  Guarded() = default;
  explicit Guarded(T value) : value_(std::move(value)) {}

  T get() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }
  void set(T value) { exchange(std::move(value)); }
  T exchange(T value) {
    const std::lock_guard lock(mutex_);
    std::swap(value_, value);
    return value;
  }

 private:
  mutable std::mutex mutex_;
  T value_{};
};

}  // namespace seamgrid
