#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/clock.h"

namespace seamgrid {

/// Threads that run tasks in the order that they fall due, up to half a millisecond late. Tasks must not
/// throw.
///
/// Waking a thread can cost the waker more than a small task. So idle threads set their own alarms, a little
/// apart, and a busy pool is hardly ever woken by anyone.
class Workers {
 public:
  enum class Priority : uint8_t { kNormal, kLow };
  using Task = std::function<void()>;

  Workers(const char* name, size_t threads, Priority priority = Priority::kNormal);
  ~Workers() { stop(); }

  void post(Task task) { post_at(Clock::now(), std::move(task)); }
  void post_at(Time time, Task task);
  /// Waits for the tasks that are running. No others will.
  void stop();

 private:
  void work();
  void sleep(std::unique_lock<std::mutex>& lock);
  /// Unlocks, and wakes a thread if none would wake by itself in time for the first task.
  void unlock_and_watch(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable wakeup_;
  std::multimap<Time, Task> tasks_;
  std::multiset<Time> alarms_;  ///< One for each sleeping thread.
  bool waking_ = false;         ///< A thread has been told to wake, and none has yet.
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace seamgrid
