#pragma once

#include <thread>

#include "client/change_signal.h"
#include "client/core/client_core.h"
#include "client/user_window.h"
#include "system/asio_loop.h"

namespace seamgrid {

/// A `ClientCore` on a real loop, with a thread of its own.
class ClientThread {
 public:
  enum class Pace : uint8_t {
    kThrifty,   ///< Under load it turns on a clock, and its links rest.
    kOverflow,  ///< The same, and it counts as crowded, since it takes what a full loop leaves.
    kPrompt,
  };

  /// `on_members` is as in `Links::watch_members`, or null.
  ClientThread(const std::vector<Member>& members, TlsContext tls, const wire::Hello& hello, HomeCells home,
               Pace pace, std::function<void(const std::vector<Member>&)> on_members);
  /// Lingers briefly to send the last commit points and releases, which save the nodes some waiting.
  ~ClientThread();

  // For other threads.

  void post(Loop::Task task) { loop_.post(std::move(task)); }
  /// Waits for the task, which never takes long.
  void run(const Loop::Task& task);

  // For tasks.

  ClientCore& core() { return core_; }
  std::shared_ptr<UserWindow> window_of(const std::string& user);
  /// Of rounds or of corrections. Their rate sets how often the loop turns.
  void count_batch();

 private:
  void set_period();

  const Pace pace_;
  AsioLoop loop_;
  TcpNetwork network_;
  ClientCore core_;
  ClientWindow window_;
  std::map<std::string, std::shared_ptr<UserWindow>> windows_;
  const size_t links_;
  uint64_t batches_ = 0;
  Time counted_from_;
  const std::unique_ptr<Timer> clock_timer_;
  bool counting_ = false;  ///< The timer is set.
  std::thread thread_;
};

/// An operation of the core, for which another thread waits. Destroying the call cancels it.
template <class Value>
class Call {
 public:
  Call(ClientThread& thread, std::function<Pending(ClientCore&, Callback<Value>)> start) : thread_(thread) {
    thread.post([&thread, state = state_, start = std::move(start)] {
      state->pending = start(thread.core(), [&state = *state](Result<Value> result) {
        state.result = std::move(result);
        state.done = true;
        state.signal.notify();
      });
    });
  }
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() {
    thread_.run([this] { state_->pending.reset(); });
  }

  /// Throws the operation's `Error`, or what `check_interrupt` throws.
  Value get(const std::function<void()>& check_interrupt) const {
    state_->signal.wait(
        Duration::max(), [&] { return state_->done.load(); }, check_interrupt);
    if (state_->result->index() != 0) std::rethrow_exception(std::get<1>(*state_->result));
    return std::get<0>(*state_->result);
  }

 private:
  struct State {
    Pending pending;
    std::optional<Result<Value>> result;  ///< The loop's, until `done`.
    std::atomic<bool> done = false;
    ChangeSignal signal;
  };

  ClientThread& thread_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

/// The answers that come within two seconds, or until there are `enough`.
std::vector<Requests::Response> ask_replicas(ClientThread& thread, const std::vector<NodeId>& replicas,
                                             const wire::HasModel& request, size_t enough,
                                             const std::function<void()>& check_interrupt);

}  // namespace seamgrid
