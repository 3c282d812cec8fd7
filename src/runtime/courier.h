#pragma once

#include <utility>
#include <vector>

#include "runtime/loop.h"

namespace seamgrid {

/// Takes tasks from one loop to another, in order. Those of one turn travel together at its end, so they cost
/// the other loop one wake-up. Use it on `from`.
class Courier {
 public:
  Courier(Loop& from, Loop& to) : from_(from), to_(to) {}
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;

  void send(Loop::Task task) {
    if (tasks_.empty()) {
      from_.defer([this, alive = std::weak_ptr(alive_)] {
        if (!alive.expired()) flush();
      });
    }
    tasks_.push_back(std::move(task));
  }

  /// Doesn't wait for the turn's end.
  void flush() {
    const size_t count = tasks_.size();
    if (count == 0) return;
    to_.post([tasks = std::exchange(tasks_, {})] {
      for (const Loop::Task& task : tasks) task();
    });
    tasks_.reserve(count);
  }

 private:
  Loop& from_;
  Loop& to_;
  std::vector<Loop::Task> tasks_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid
