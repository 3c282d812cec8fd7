#include "runtime/simulated_loop.testing.h"

namespace seamgrid {

class SimulatedLoop::SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(SimulatedLoop& loop, Task task) : loop_(loop), task_(std::move(task)) {}

  void set(Time due) override {
    armed_ = std::make_shared<Task>(task_);
    loop_.tasks_.emplace(std::max(due, loop_.now_), [weak = std::weak_ptr(armed_)] {
      if (const auto task = weak.lock()) (*task)();
    });
  }

 private:
  SimulatedLoop& loop_;
  const Task task_;
  std::shared_ptr<Task> armed_;
};

std::unique_ptr<Timer> SimulatedLoop::make_timer(Task task) {
  return std::make_unique<SimulatedTimer>(*this, std::move(task));
}

void SimulatedLoop::offload(Task work, Task then) {
  post(std::move(work));
  post(std::move(then));
}

void SimulatedLoop::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (!tasks_.empty() && tasks_.begin()->first <= end) {
    const auto next = tasks_.extract(tasks_.begin());
    now_ = next.key();
    next.mapped()();
  }
  now_ = end;
}

}  // namespace seamgrid
