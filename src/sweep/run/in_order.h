#pragma once

#include <cstdint>
#include <optional>

#include "base/small_queue.h"

namespace seamgrid {

/// Puts back in order what several threads finish in any order. The caller does the locking.
template <class T>
class InOrder {
 public:
  /// Takes the next place, for `fill`.
  uint64_t reserve() {
    places_.push_back({});
    return first_ + places_.size() - 1;
  }
  void fill(uint64_t place, T value) { places_[place - first_] = std::move(value); }

  /// Null if the first place isn't filled yet.
  T* front() { return places_.empty() || !places_.front() ? nullptr : &*places_.front(); }
  void pop() {
    places_.pop_front();
    ++first_;
  }
  /// Places taken, filled or not.
  size_t size() const { return places_.size(); }

 private:
  SmallQueue<std::optional<T>, 1> places_;
  uint64_t first_ = 0;
};

}  // namespace seamgrid
