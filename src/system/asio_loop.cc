#include "system/asio_loop.h"

#include <semaphore.h>

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <thread>

#include "base/random.h"
#include "base/stall_log.h"
#include "base/thread_cpu_time.h"
#include "base/thread_rank.h"
#include "net/due_writes.h"
#include "net/waker.h"
#include "runtime/mailbox.h"

namespace seamgrid {
namespace {

/// So that a flood of messages can't starve the posted tasks.
constexpr int kMostHandlersInARow = 64;

/// While it lives, this thread's readings of the clock last until `forget`. A reading takes 30 ns and waits
/// for all loads before it, and a batch asks for a dozen.
class KeptTime {
 public:
  KeptTime() { is_kept_ = true, forget(); }
  KeptTime(const KeptTime&) = delete;
  KeptTime& operator=(const KeptTime&) = delete;
  ~KeptTime() { is_kept_ = false; }

  static Time now() {
    if (!is_kept_ || time_ == Time()) time_ = Clock::now();
    return time_;
  }
  static void forget() { time_ = {}; }

 private:
  static inline thread_local constinit bool is_kept_ = false;
  static inline thread_local constinit Time time_{};
};

void run_task(const Loop::Task& task) {
  KeptTime::forget();
  task();
}

}  // namespace

/// Asio's timers cost two system calls and an interrupt each. These cost none while the loop is on a clock.
class AsioLoop::ListedTimer final : public Timer {
 public:
  ListedTimer(AsioLoop& loop, Task task)
      : timers_(loop.timers_), task_(std::make_shared<Task>(std::move(task))) {}
  ListedTimer(const ListedTimer&) = delete;
  ListedTimer& operator=(const ListedTimer&) = delete;
  ~ListedTimer() override { unset(); }

  void set(Time due) override {
    unset();
    place_ = timers_.emplace(due, this);
  }
  void fire() {
    unset();
    const std::shared_ptr<Task> task = task_;  // It may destroy this.
    run_task(*task);
  }

 private:
  void unset() {
    if (place_) timers_.erase(*std::exchange(place_, std::nullopt));
  }

  Timers& timers_;
  const std::shared_ptr<Task> task_;
  std::optional<Timers::iterator> place_;
};

struct AsioLoop::Inbox {
  Inbox() { sem_init(&hurry, 0, 0); }
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;
  ~Inbox() { sem_destroy(&hurry); }

  void post(Task task) {
    tasks.push(std::move(task));
    wake();
  }
  void wake() {
    if (!asleep || !asleep.exchange(false)) return;
    woken_at.store(Clock::now(), std::memory_order_relaxed);
    waker.wake();
  }

  Mailbox<Task> tasks;
  Mailbox<Task> hurried_tasks;
  sem_t hurry{};  ///< Raised after each of those, and lowered before they are taken.
  /// The loop sets it before its last look at the tasks, and a sender reads it after pushing. So one sees the
  /// other.
  std::atomic<bool> asleep = false;
  std::atomic<Time> woken_at = Time::max();  ///< For the `StallLog`.
  Waker waker;
};

struct AsioLoop::Reactor {
  explicit Reactor(const Waker& waker) : watch(io, waker) { listen(); }

  void listen() {
    watch.wait([this] { listen(); });
  }
  template <class After>
  void poll(const After& after_each) {
    int count = 0;
    for (; count < kMostHandlersInARow; count++) {
      KeptTime::forget();
      if (io.poll_one() == 0) break;
      after_each();
    }
    is_drained = count < kMostHandlersInARow;
  }
  /// Ends a wait of `io` at this time.
  void wake_at(Time time) {
    if (alarm.expiry() == time) return;
    alarm.expires_at(time);
    alarm.async_wait([](std::error_code) {});
  }

  asio::io_context io{1};
  asio::steady_timer alarm{io};
  Waker::Watch watch;
  bool is_drained = true;  ///< By the last `poll`, and the writes since.
};

AsioLoop::AsioLoop(Duration stretch)
    : stretch_(stretch),
      inbox_(std::make_shared<Inbox>()),
      reactor_(std::make_unique<Reactor>(inbox_->waker)) {}

AsioLoop::~AsioLoop() {
  // They may own things that need the `io_context`.
  for (Mailbox<Task>* tasks : {&inbox_->tasks, &inbox_->hurried_tasks}) tasks->pop_all([](const Task&) {});
}

Time AsioLoop::now() const { return KeptTime::now(); }

asio::io_context& AsioLoop::io() { return reactor_->io; }

void AsioLoop::post(Task task) { inbox_->post(std::move(task)); }

void AsioLoop::post_at_once(Task task) {
  inbox_->hurried_tasks.push(std::move(task));
  sem_post(&inbox_->hurry);
  inbox_->wake();
}

std::unique_ptr<Timer> AsioLoop::make_timer(Task task) {
  return std::make_unique<ListedTimer>(*this, std::move(task));
}

void AsioLoop::offload(Task work, Task then) {
  std::thread([inbox = inbox_, work = std::move(work), then = std::move(then)]() mutable {
    work();
    inbox->post(std::move(then));
  }).detach();
}

uint64_t AsioLoop::random() { return random_id(); }

void AsioLoop::run() {
  set_thread_rank(ThreadRank::kAnswers);
  const KeptTime kept_time;
  Duration cpu_time = thread_cpu_time();
  StallLog stalls;
  Time due = Time::max();
  for (stopped_ = false; !stopped_;) {
    const Time start = stretch_start_ = Clock::now();
    stalls.begin(std::exchange(due, Time::max()));
    turn(stalls);
    stalls.end("a turn");
    const Duration before = std::exchange(cpu_time, thread_cpu_time());
    longest_turn_ = std::max(longest_turn_, cpu_time - before);
    busy_time_ += Clock::now() - start;
    if (!reactor_->is_drained) continue;
    if (least_period_ != Duration()) {
      if (stalls.is_on()) due = std::max(start + least_period_, Clock::now());
      rest_until(start + least_period_, stalls);
    } else if (!stopped_) {
      sleep();
      if (stalls.is_on()) due = inbox_->woken_at.exchange(Time::max());
    }
  }
}

void AsioLoop::rest_until(Time end, StallLog& stalls) {
  const std::chrono::nanoseconds since = end.time_since_epoch();
  const timespec deadline{since / std::chrono::seconds(1), (since % std::chrono::seconds(1)).count()};
  while (reactor_->is_drained && Clock::now() < end &&
         sem_clockwait(&inbox_->hurry, CLOCK_MONOTONIC, &deadline) == 0) {
    stalls.begin(Time::max());
    if (inbox_->hurried_tasks.pop_all(run_task) == 0) continue;
    if (interlude_task_) run_task(interlude_task_);
    stalls.step("tasks");
    finish_turn(&stalls);
    stalls.end("an interlude");
  }
}

void AsioLoop::sleep() {
  if (!timers_.empty()) {
    if (timers_.begin()->first <= Clock::now()) return;
    reactor_->wake_at(timers_.begin()->first);
  }
  inbox_->asleep = true;
  KeptTime::forget();
  if (inbox_->tasks.empty() && inbox_->hurried_tasks.empty()) reactor_->io.run_one();
  inbox_->asleep = false;
}

void AsioLoop::turn(StallLog& stalls) {
  const auto run_posted_tasks = [this] {
    inbox_->tasks.pop_all([this](const Task& task) {
      run_task(task);
      if (owes_answers()) answer_in_mid_turn();
    });
  };
  // First, so that no timeout overlooks an answer that has come.
  reactor_->poll([&] {
    if (!owes_answers()) return;
    stretch_start_ = Clock::now();
    run_posted_tasks();
    answer_in_mid_turn();
  });
  stalls.step("sockets");
  run_posted_tasks();
  while (sem_trywait(&inbox_->hurry) == 0) {
  }
  inbox_->hurried_tasks.pop_all(run_task);
  stalls.step("tasks");
  for (const Time now = Clock::now(); !timers_.empty() && timers_.begin()->first <= now;)
    timers_.begin()->second->fire();
  stalls.step("timers");
  finish_turn(&stalls);
}

bool AsioLoop::owes_answers() const { return Clock::now() - stretch_start_ >= stretch_; }

void AsioLoop::answer_in_mid_turn() {
  inbox_->hurried_tasks.pop_all(run_task);
  if (interlude_task_) run_task(interlude_task_);
  finish_turn(nullptr);
  stretch_start_ = Clock::now();
}

void AsioLoop::finish_turn(StallLog* stalls) {
  while (!deferred_.empty()) {
    for (const Task& task : std::exchange(deferred_, {})) run_task(task);
  }
  if (stalls != nullptr) stalls->step("deferred");
  if (write_what_is_due(reactor_->io) || !deferred_.empty()) reactor_->is_drained = false;
  if (stalls != nullptr) stalls->step("sending");
}

}  // namespace seamgrid
