#pragma once

#include <optional>
#include <span>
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
    steps_++;
  }

  /// Doesn't wait for the turn's end.
  void flush() {
    const size_t count = tasks_.size();
    if (count == 0) return;
    steps_++;
    to_.post([tasks = std::exchange(tasks_, {})] {
      for (const Loop::Task& task : tasks) task();
    });
    tasks_.reserve(count);
  }

  /// While this stays the same, the last task that was sent has yet to leave.
  uint64_t steps() const { return steps_; }

 private:
  Loop& from_;
  Loop& to_;
  std::vector<Loop::Task> tasks_;
  uint64_t steps_ = 0;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

/// Takes many small items by one of a courier's tasks, in order with its others. They lie side by side, so
/// their taker can look ahead.
template <class Item>
class Convoy {
 public:
  Convoy(Courier& courier, void (*take)(std::span<Item>)) : courier_(courier), take_(take) {}

  void send(Item item) {
    if (courier_.steps() != sent_at_) {
      const auto items = std::make_shared<std::vector<Item>>();
      items->reserve(std::exchange(count_, 0));
      courier_.send([take = take_, items] { take(*items); });
      items_ = items.get();
      sent_at_ = courier_.steps();
    }
    items_->push_back(std::move(item));
    count_++;
  }

 private:
  Courier& courier_;
  void (*const take_)(std::span<Item>);
  std::vector<Item>* items_ = nullptr;  ///< Valid until the courier's next step.
  size_t count_ = 0;                    ///< Of those.
  std::optional<uint64_t> sent_at_;
};

}  // namespace seamgrid
