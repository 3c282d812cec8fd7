#pragma once

#include <map>
#include <utility>
#include <vector>

#include "net/connection.h"
#include "runtime/loop.h"
#include "runtime/network.h"

namespace seamgrid {

class StallLog;

/// The real `Loop`, on Asio. Only its own thread touches the `io_context`, so it never sleeps on a lock.
class AsioLoop final : public Loop {
 public:
  /// A turn with a backlog stops after each `stretch` to answer what it has handled. Its timers still come
  /// last.
  explicit AsioLoop(Duration stretch = std::chrono::milliseconds(2));
  ~AsioLoop() override;

  /// A handler or a task reads the clock once, so time stands still within it, as in the simulator.
  Time now() const override;
  void post(Task task) override;
  void defer(Task task) override { deferred_.push_back(std::move(task)); }
  std::unique_ptr<Timer> make_timer(Task task) override;
  void offload(Task work, Task then) override;
  uint64_t random() override;

  asio::io_context& io();
  /// From now on turns start at least this far apart (`TurnClock`), and only `post_at_once` wakes the loop
  /// between them. With zero, it answers at once.
  void set_least_period(Duration period) { least_period_ = period; }
  /// As `post`, but in its own order, and without waiting for the next turn. It then runs in an *interlude*,
  /// which ends as a turn does, but reads no socket and runs no other posted task, and so takes on no new
  /// work.
  void post_at_once(Task task);
  /// It is run in each interlude. It may be null.
  void set_interlude_task(Task task) { interlude_task_ = std::move(task); }
  /// Runs on the calling thread, until the end of a turn in which `stop` was called.
  void run();
  void stop() { stopped_ = true; }
  /// The most CPU time that one turn has taken since the last call.
  Duration take_longest_turn() { return std::exchange(longest_turn_, {}); }
  /// Of all turns before this one, with their waits for a core.
  Duration busy_time() const { return busy_time_; }

 private:
  struct Inbox;
  struct Reactor;
  class ListedTimer;
  using Timers = std::multimap<Time, ListedTimer*>;

  void turn(StallLog& stalls);
  void finish_turn(StallLog* stalls);
  /// Whether it has worked for a stretch since it last answered.
  bool owes_answers() const;
  void answer_in_mid_turn();
  /// With interludes, unless one leaves more to write.
  void rest_until(Time end, StallLog& stalls);
  /// Until there is anything to do.
  void sleep();

  const Duration stretch_;
  Duration least_period_{};
  Duration longest_turn_{};
  Duration busy_time_{};
  Time stretch_start_;
  const std::shared_ptr<Inbox> inbox_;  ///< Shared with offloaded work, which may outlive the loop.
  const std::unique_ptr<Reactor> reactor_;
  Timers timers_;  ///< Those that are set.
  std::vector<Task> deferred_;
  Task interlude_task_;
  bool stopped_ = false;
};

/// The real `Network`.
class TcpNetwork final : public Network {
 public:
  TcpNetwork(asio::io_context& io, TlsContext tls) : io_(io), tls_(std::move(tls)) {}

  std::shared_ptr<Connection> connect(const Address& address) override {
    return connect_to(io_, address, tls_);
  }

 private:
  asio::io_context& io_;
  const TlsContext tls_;
};

}  // namespace seamgrid
