#pragma once

#include <memory>
#include <vector>

namespace seamgrid {

/// A `T` that nobody else holds, as this thread's last holder left it. A box's memory is megabytes, and fresh
/// pages would cost more than its work.
template <class T>
std::shared_ptr<T> borrow_scratch() {
  thread_local std::vector<std::shared_ptr<T>> all;
  for (const std::shared_ptr<T>& one : all) {
    if (one.use_count() == 1) return one;
  }
  return all.emplace_back(std::make_shared<T>());
}

}  // namespace seamgrid
