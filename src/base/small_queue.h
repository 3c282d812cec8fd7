#pragma once

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>
#include <vector>

namespace seamgrid {

/// A queue that is usually short. It keeps `kInside` items within itself, so they come into the cache with
/// its owner, where a `std::deque` would walk through memory of its own. Any change may move the items.
template <class T, size_t kInside>
class SmallQueue {
 public:
  bool empty() const { return first_ == end_; }
  size_t size() const { return end_ - first_; }
  T* begin() { return items() + first_; }
  T* end() { return items() + end_; }
  const T* begin() const { return items() + first_; }
  const T* end() const { return items() + end_; }
  T& front() { return *begin(); }
  T& back() { return end()[-1]; }
  const T& front() const { return *begin(); }
  const T& back() const { return end()[-1]; }
  T& operator[](size_t index) { return begin()[index]; }

  void push_back(T item) {
    if (end_ == std::max(kInside, outside_.size())) make_room();
    items()[end_++] = std::move(item);
  }
  void pop_front() { release(first_++); }
  void pop_back() { release(--end_); }

 private:
  T* items() { return outside_.empty() ? inside_.data() : outside_.data(); }
  const T* items() const { return outside_.empty() ? inside_.data() : outside_.data(); }

  void release(size_t place) {
    items()[place] = T();
    if (!empty()) return;
    first_ = end_ = 0;
    if (!outside_.empty()) outside_ = std::vector<T>();
  }
  void make_room() {
    if (const size_t room = 2 * std::max(size(), kInside); outside_.empty() && first_ != 0) {
      std::move(begin(), end(), inside_.begin());
    } else {
      std::vector<T> larger(room);
      std::move(begin(), end(), larger.begin());
      outside_ = std::move(larger);
    }
    end_ -= std::exchange(first_, 0);
  }

  size_t first_ = 0;
  size_t end_ = 0;
  std::vector<T>
      outside_;  ///< Holds the items unless it is empty. Invariant: it is then longer than `inside_`.
  std::array<T, kInside> inside_{};
};

}  // namespace seamgrid
