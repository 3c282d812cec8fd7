#pragma once

#include <deque>
#include <memory>

#include "runtime/loop.h"

namespace seamgrid {

/// Runs tasks on a loop in the order of their posting, and lets the loop turn after each budget's worth of
/// them. Destroying it drops those that wait.
class PacedTasks {
 public:
  PacedTasks(Loop& loop, size_t budget) : loop_(loop), budget_(budget) {}

  /// Any thread may call it.
  void post(Loop::Task task, size_t cost) {
    loop_.post([this, alive = std::weak_ptr(alive_), task = std::move(task), cost]() mutable {
      if (alive.expired()) return;
      waiting_.emplace_back(std::move(task), cost);
      run_some();
    });
  }

 private:
  void run_some() {
    for (const std::weak_ptr alive = alive_; !alive.expired() && spent_ < budget_ && !waiting_.empty();) {
      const auto [task, cost] = std::move(waiting_.front());
      waiting_.pop_front();
      spent_ += cost;
      if (spent_ >= budget_) {
        loop_.post([this, alive] {
          if (alive.expired()) return;
          spent_ = 0;
          run_some();
        });
      }
      task();
    }
  }

  Loop& loop_;
  const size_t budget_;
  size_t spent_ = 0;  ///< Invariant: once it reaches `budget_`, a task is on its way that clears it.
  std::deque<std::pair<Loop::Task, size_t>> waiting_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid
