#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace seamgrid {

/// The latest value that one thread has published to another. Neither ever waits: it is a triple buffer.
template <class Value>
class Latest {
 public:
  /// For the writer.
  void publish(const Value& value) {
    slots_[back_] = value;
    back_ = middle_.exchange(back_ | kFresh) & ~kFresh;
  }

  /// For the reader. The reference is good until its next call.
  const Value& read() {
    if ((middle_.load() & kFresh) != 0) front_ = middle_.exchange(front_) & ~kFresh;
    return slots_[front_];
  }

 private:
  static constexpr uint32_t kFresh = 4;

  // Invariant: the three indices name three different slots.
  std::atomic<uint32_t> middle_ = 1;  ///< With kFresh, if the reader hasn't seen it.
  uint32_t back_ = 0;
  uint32_t front_ = 2;
  std::array<Value, 3> slots_{};
};

}  // namespace seamgrid
