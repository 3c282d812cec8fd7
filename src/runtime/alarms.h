#pragma once

#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace seamgrid {

/// A time for each of many things, which have small numbers, so that a tick visits only those that are due.
class Alarms {
 public:
  /// Replaces the last. `Time::max()` is none.
  void set(size_t number, Time due) {
    if (number >= due_.size()) due_.resize(number + 1, Time::max());
    if (std::exchange(due_[number], due) != due && due != Time::max()) queue_.emplace(due, number);
  }

  /// Takes the earliest that is due, which then has none.
  std::optional<size_t> pop(Time now) {
    while (!queue_.empty() && queue_.top().first <= now) {
      const auto [due, number] = queue_.top();
      queue_.pop();
      if (due_[number] != due) continue;
      due_[number] = Time::max();
      return number;
    }
    return std::nullopt;
  }

 private:
  using Entry = std::pair<Time, size_t>;

  std::vector<Time> due_;
  /// Invariant: it has each of `due_`. Those that were replaced stay until their time, so none may be far
  /// off.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

}  // namespace seamgrid
