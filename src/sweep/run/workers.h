#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/spin_first_mutex.h"
#include "runtime/loop.h"
#include "runtime/mailbox.h"

namespace seamgrid {

class StallLog;

/// Threads that run tasks in the order that they fall due. Tasks must not throw.
///
/// A wake-up costs more than a small task, so the pool turns on a clock: one thread wakes at each tick that
/// has work, and does all of it. A second looks a little later, in case the first is held up, and the others
/// sleep until there is a backlog. Posting takes no lock, and wakes a thread only if none would look within a
/// tick.
class Workers {
 public:
  enum class Priority : uint8_t {
    kPrompt,          ///< There are no ticks: each task has a wake-up at its own time.
    kClocked,         ///< Its threads get a core before those that compute.
    kClockedForJobs,  ///< The same, with longer ticks.
    kNormal,
    kLow,
  };
  using Task = std::function<void()>;

  /// Throws `std::system_error` if the system has too few threads.
  Workers(const char* name, size_t threads, Priority priority = Priority::kNormal);
  /// Has no threads. Its tasks run on those of `pool`, which must outlive it, and it can be stopped alone.
  /// The tasks' `state` is brought into the cache before each, all at once.
  explicit Workers(Workers* pool, ByteView state = {});
  /// Has no threads either. Its tasks run on `loop`, by that clock, and only the loop may post them.
  explicit Workers(Loop& loop);

  /// What the feeders on one pool ask of each node.
  struct BatchLoad {
    std::atomic<uint64_t> planned = 0;  ///< Batches a second, which they add up here.
    uint32_t feeders = 1;               ///< The processes like this one that send a node their batches.
  };
  BatchLoad& batch_load();
  ~Workers() { stop(); }

  /// By the clock that its tasks fall due on.
  Time now() const { return loop_ != nullptr ? loop_->now() : Clock::now(); }
  bool is_on_a_loop() const { return loop_ != nullptr; }
  void post(Task task) { post_at(Time(), std::move(task)); }
  void post_at(Time time, Task task);
  /// Waits for the tasks that are running. No others will.
  void stop();

 private:
  struct Lane;
  struct Timed {
    Time due;
    uint64_t order = 0;  ///< Of posting.
    Task task;
    std::shared_ptr<Lane> lane;  ///< If it was posted through one.
  };
  struct Sleeper {
    void ring();
    /// Until it is rung, or its alarm.
    void wait();

    std::atomic<uint32_t> rung = 0;  ///< A futex, so that ringing takes no lock.
    Time alarm;
  };
  using Lock = std::unique_lock<SpinFirstMutex>;

  static void run(Timed timed);
  void work(Sleeper& self, StallLog& stalls);
  void ring();
  void run_due_on_loop();
  // These need the lock.
  void add_task(Timed timed);
  Timed take_first_task();
  /// Tells posters when the pool will next look, and only then takes what they have posted. A poster does the
  /// same in the other order, so one of the two sees the other.
  void look();
  void sleep(Sleeper& self, Lock& lock);
  Time alarm_for_a_sleeper() const;
  Time first_alarm() const;

  Loop* const loop_ = nullptr;        ///< Its own or its pool's.
  const std::shared_ptr<Lane> lane_;  ///< If it has a pool. Nothing below is used then.
  std::unique_ptr<Timer> timer_;      ///< On a loop, for the first of `tasks_`.
  const Duration tick_{};
  const Duration late_{};  ///< A task that is this late gets another thread.
  BatchLoad batch_load_;
  Mailbox<Timed> posted_;
  std::atomic<Time> next_look_{};
  std::atomic<Sleeper*> to_ring_{nullptr};  ///< Null if none sleeps, or one has just been rung.

  SpinFirstMutex mutex_;  ///< Among the pool's own threads. It guards all below, and taking from `posted_`.
  std::vector<Timed> tasks_;  ///< A heap, with the first that is due at its front.
  /// Those due from `horizon_` on, by the end of their span of time. So the heap stays small among thousands
  /// of streams, and the lock is held briefly. Invariant: it is empty if the heap is.
  std::map<Time, std::vector<Timed>> later_;
  Time horizon_;
  uint64_t taken_ = 0;
  std::vector<Sleeper*> asleep_;  ///< The one with the warmest cache is last.
  bool stopping_ = false;

  std::deque<Sleeper> sleepers_;  ///< One for each thread.
  std::vector<std::jthread> threads_;
};

}  // namespace seamgrid
