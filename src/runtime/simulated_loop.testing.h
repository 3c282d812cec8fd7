#pragma once

#include <map>
#include <random>

#include "runtime/loop.h"

namespace seamgrid {

/// A loop on the test's own thread, whose time passes only in `run_for`.
class SimulatedLoop final : public Loop {
 public:
  explicit SimulatedLoop(uint64_t seed = 1) : random_(seed) {}

  Time now() const override { return now_; }
  void post(Task task) override { tasks_.emplace(now_, std::move(task)); }
  void defer(Task task) override { post(std::move(task)); }
  std::unique_ptr<Timer> make_timer(Task task) override;
  void offload(Task work, Task then) override;
  uint64_t random() override { return random_() | 1; }

  void post_after(Duration delay, Task task) { tasks_.emplace(now_ + delay, std::move(task)); }
  void run_for(Duration duration);

 private:
  class SimulatedTimer;

  Time now_ = Time() + std::chrono::hours(1);
  std::mt19937_64 random_;
  std::multimap<Time, Task> tasks_;
};

}  // namespace seamgrid
