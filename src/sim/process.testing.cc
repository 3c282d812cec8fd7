#include "sim/process.testing.h"

namespace seamgrid::simulator {
namespace {

const std::string* running = nullptr;

}  // namespace

class Process::SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(Process& process, Task task) : process_(process), alarm_(std::make_shared<Alarm>()) {
    alarm_->task = std::move(task);
  }

  void set(Time due) override {
    alarm_->settings++;
    if (due == Time::max()) return;
    process_.after(std::max(due, process_.now()) - process_.now(),
                   [weak = std::weak_ptr(alarm_), setting = alarm_->settings] {
                     if (const auto alarm = weak.lock(); alarm && alarm->settings == setting) alarm->task();
                   });
  }

 private:
  struct Alarm {
    Task task;
    uint64_t settings = 0;
  };

  Process& process_;
  const std::shared_ptr<Alarm> alarm_;
};

class Process::SimulatedPool final : public ThreadPool {
 public:
  explicit SimulatedPool(Process& process) : process_(process) {}

  void run(Task task) override {
    last_start_ = std::max(last_start_, process_.now() + process_.world_.between(20us, 2ms));
    process_.after(last_start_ - process_.now(),
                   [this, alive = std::weak_ptr(alive_), task = std::move(task)] {
                     if (!alive.expired()) process_.run_on_thread(task);
                   });
  }

 private:
  Process& process_;
  Time last_start_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

class Process::SimulatedRepeater final : public Repeater {
 public:
  SimulatedRepeater(Process& process, Step step)
      : process_(process), step_(std::move(step)), timer_(process.make_timer([this] { take_step(); })) {
    wake();
  }

  void wake() override {
    if (!std::exchange(woken_, true)) timer_->set(std::max(process_.now(), free_at_) + 50us);
  }

 private:
  void take_step() {
    woken_ = false;
    Duration rest{};
    free_at_ = process_.now() + process_.run_on_thread([&] { rest = step_(); });
    timer_->set(free_at_ + (woken_ ? Duration() : rest) + 50us);
  }

  Process& process_;
  const Step step_;
  const std::unique_ptr<Timer> timer_;
  Time free_at_;
  bool woken_ = false;
};

std::string_view Process::running_name() { return running != nullptr ? *running : std::string_view(); }

void Process::end() {
  ended_ = true;
  // They may own sockets, which own this.
  std::exchange(held_input_, {});
  std::exchange(held_, {});
  std::exchange(deferred_, {});
}

void Process::post(Task task) {
  if (!blocked_) return after({}, std::move(task));
  last_posted_ = std::max(last_posted_, now() + *blocked_);
  after(last_posted_ - now(), std::move(task));
}

void Process::defer(Task task) {
  in_turn_ ? deferred_.push_back(std::move(task)) : after({}, std::move(task));
}

std::unique_ptr<Timer> Process::make_timer(Task task) {
  return std::make_unique<SimulatedTimer>(*this, std::move(task));
}

void Process::offload(Task work, Task then) {
  after(world_.between(20us, 2ms),
        [this, work = std::move(work), then = std::move(then)] { after(run_on_thread(work), then); });
}

std::unique_ptr<ThreadPool> Process::make_pool(size_t /*threads*/) {
  return std::make_unique<SimulatedPool>(*this);
}

std::unique_ptr<Repeater> Process::repeat(Repeater::Step step) {
  return std::make_unique<SimulatedRepeater>(*this, std::move(step));
}

void Process::after(Duration delay, Task task) {
  if (ended_) return;
  world_.after(delay, [weak = weak_from_this(), task = std::move(task)]() mutable {
    if (const auto self = weak.lock()) self->run(std::move(task));
  });
}

void Process::run_input(Task task) {
  is_paused() && !ended_ ? held_input_.push_back(std::move(task)) : run(std::move(task));
}

void Process::run(Task task) {
  if (ended_) return;
  if (is_paused()) return held_.push_back(std::move(task));
  SG_CHECK(!in_turn_);
  const std::string* const outer = std::exchange(running, &name_);
  in_turn_ = true;
  try {
    task();
    while (!deferred_.empty()) {
      for (const Task& deferred : std::exchange(deferred_, {})) deferred();
    }
  } catch (...) {
    ended_ = true;
    running = outer;
    return on_exit_(std::current_exception());
  }
  in_turn_ = false;
  running = outer;
}

void Process::resume() {
  world_.after({}, [self = shared_from_this()] {
    if (--self->pauses_ != 0) return;
    for (Task& task : std::exchange(self->held_input_, {})) self->run(std::move(task));
    for (Task& task : std::exchange(self->held_, {})) self->run(std::move(task));
  });
}

void Process::block_for(Duration span) {
  if (blocked_) *blocked_ += span;
}

void Process::block_until(Time end) {
  if (blocked_) blocked_ = std::max(*blocked_, end - now());
}

Duration Process::run_on_thread(const Task& work) {
  blocked_.emplace();
  work();
  return *std::exchange(blocked_, std::nullopt);
}

}  // namespace seamgrid::simulator
