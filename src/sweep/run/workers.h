#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"

namespace seamgrid {

/// Threads that run tasks, now or at a set time. Tasks must not throw.
class Workers {
 public:
  enum class Priority : uint8_t { kNormal, kLow };
  using Task = std::function<void()>;

  Workers(const char* name, size_t threads, Priority priority = Priority::kNormal);
  ~Workers();

  void post(Task task);
  void post_at(Time time, Task task);
  /// Waits for the tasks that are running. No others will.
  void stop();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
