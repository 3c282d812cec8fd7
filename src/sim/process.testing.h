#pragma once

#include <deque>
#include <optional>

#include "log/sim/world.testing.h"
#include "runtime/loop.h"
#include "runtime/threads.h"

namespace seamgrid::simulator {

using namespace std::chrono_literals;
using roundlog::sim::Counters;
using roundlog::sim::require;
using roundlog::sim::Violation;
using roundlog::sim::World;

/// One run of a program, with its loop and its threads, on the world's clock. Its code takes no time.
///
/// Work on another thread takes effect at once. The time that its calls would have blocked delays what it
/// posts, and that thread's next step. A real thread does the same when it loses its core after its calls.
class Process final : public Loop, public Threads, public std::enable_shared_from_this<Process> {
 public:
  /// `on_exit` gets what has left the loop. It must end the process, but not from inside the call.
  Process(World& world, std::string name, std::function<void(const std::exception_ptr&)> on_exit)
      : world_(world), name_(std::move(name)), on_exit_(std::move(on_exit)) {}

  Time now() const override { return world_.now(); }
  void post(Task task) override;
  void defer(Task task) override;
  std::unique_ptr<Timer> make_timer(Task task) override;
  void offload(Task work, Task then) override;
  uint64_t random() override { return world_.below(UINT64_MAX) + 1; }
  std::unique_ptr<ThreadPool> make_pool(size_t threads) override;
  std::unique_ptr<Repeater> repeat(Repeater::Step step) override;

  /// Runs a turn of the loop for it: now, or once the process is resumed.
  void run(Task task);
  /// The same, for something that has come on a socket. After a pause those come first.
  void run_input(Task task);
  void after(Duration delay, Task task);
  /// For work on another thread: the call that it is making takes this long.
  void block_for(Duration span);
  /// The same, for a wait that may be over by the time of the work's next call. Such waits don't add up.
  void block_until(Time end);

  void pause() { pauses_++; }
  void resume();
  bool is_paused() const { return pauses_ != 0; }
  /// Nothing of it runs any more.
  void end();
  bool has_ended() const { return ended_; }

  /// Of the process whose code is running, for the log.
  static std::string_view running_name();

 private:
  class SimulatedTimer;
  class SimulatedPool;
  class SimulatedRepeater;

  /// Returns how long it blocked.
  Duration run_on_thread(const Task& work);

  World& world_;
  const std::string name_;
  const std::function<void(const std::exception_ptr&)> on_exit_;
  std::vector<Task> deferred_;
  std::deque<Task> held_input_;
  std::deque<Task> held_;
  std::optional<Duration> blocked_;  ///< Set while work runs on another thread.
  Time last_posted_;                 ///< When the latest task from such work arrives.
  uint32_t pauses_ = 0;
  bool in_turn_ = false;
  bool ended_ = false;
};

}  // namespace seamgrid::simulator
