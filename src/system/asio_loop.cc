#include "system/asio_loop.h"

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <thread>

#include "base/random.h"
#include "net/doorbell.h"
#include "runtime/mailbox.h"

namespace seamgrid {
namespace {

/// So that a flood of messages can't starve the posted tasks.
constexpr int kMostHandlersInARow = 64;

class AsioTimer final : public Timer {
 public:
  AsioTimer(asio::io_context& io, Loop::Task task)
      : timer_(io), state_(std::make_shared<State>(State{std::move(task)})) {}

  void set(Time due) override {
    timer_.expires_at(due);
    // Asio can't cancel a handler that is already due.
    timer_.async_wait([weak = std::weak_ptr(state_), setting = ++state_->setting](std::error_code) {
      const std::shared_ptr<State> state = weak.lock();
      if (state && state->setting == setting) state->task();
    });
  }

 private:
  struct State {
    Loop::Task task;
    uint64_t setting = 0;
  };

  asio::steady_timer timer_;
  const std::shared_ptr<State> state_;
};

}  // namespace

struct AsioLoop::Inbox {
  void post(Task task) {
    tasks.push(std::move(task));
    if (asleep && asleep.exchange(false)) doorbell.ring();
  }

  Mailbox<Task> tasks;
  /// The loop sets it before its last look at `tasks`, and a sender reads it after pushing. So one sees the
  /// other.
  std::atomic<bool> asleep = false;
  Doorbell doorbell;
};

struct AsioLoop::Reactor {
  explicit Reactor(const Doorbell& doorbell) : watch(io, doorbell) { listen(); }

  void listen() {
    watch.wait([this] { listen(); });
  }
  void poll() {
    int count = 0;
    while (count < kMostHandlersInARow && io.poll_one() != 0) count++;
    is_drained = count < kMostHandlersInARow;
  }

  asio::io_context io{1};
  Doorbell::Watch watch;
  bool is_drained = true;  ///< By the last `poll`.
};

AsioLoop::AsioLoop()
    : inbox_(std::make_shared<Inbox>()), reactor_(std::make_unique<Reactor>(inbox_->doorbell)) {}

AsioLoop::~AsioLoop() {
  inbox_->tasks.pop_all([](const Task&) {});  // They may own things that need the `io_context`.
}

asio::io_context& AsioLoop::io() { return reactor_->io; }

void AsioLoop::post(Task task) { inbox_->post(std::move(task)); }

std::unique_ptr<Timer> AsioLoop::make_timer(Task task) {
  return std::make_unique<AsioTimer>(reactor_->io, std::move(task));
}

void AsioLoop::offload(Task work, Task then) {
  std::thread([inbox = inbox_, work = std::move(work), then = std::move(then)]() mutable {
    work();
    inbox->post(std::move(then));
  }).detach();
}

uint64_t AsioLoop::random() { return random_id(); }

void AsioLoop::run() {
  for (stopped_ = false; !stopped_;) {
    const Time start = Clock::now();
    turn();
    if (!reactor_->is_drained) continue;
    if (least_period_ != Duration()) {
      std::this_thread::sleep_until(start + least_period_);
    } else if (!stopped_ && deferred_.empty()) {
      inbox_->asleep = true;
      if (inbox_->tasks.empty()) reactor_->io.run_one();
      inbox_->asleep = false;
    }
  }
}

void AsioLoop::turn() {
  reactor_->poll();
  const size_t posted = inbox_->tasks.pop_all([](const Task& task) { task(); });
  if (deferred_.empty() && posted == 0) return;
  while (!deferred_.empty()) {
    for (const Task& task : std::exchange(deferred_, {})) task();
  }
  reactor_->poll();  // Connections write now what the turn has queued.
}

}  // namespace seamgrid
