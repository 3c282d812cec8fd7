#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/clock.h"

namespace seamgrid::pool {

/// Tells one owner which of many sources have news. It lives in shared memory, and starts as zero bytes.
/// Only the owner clears anything, so a source that stops at any instruction can't hide another's ring.
class alignas(64) Doorbell {
 public:
  static constexpr uint32_t kSources = 1024;

  /// For an owner that sleeps in `wait`.
  void ring(uint32_t source);
  /// For an owner that sleeps in an event loop, after `try_sleep`.
  void ring(uint32_t source, int eventfd);

  // The rest is for the owner.

  /// Calls `visit(source)` for each source that rang since the last call.
  template <class Visit>
  void take(const Visit& visit) {
    for (uint32_t word = 0; word < rung_.size(); ++word) {
      if (rung_[word].load(std::memory_order_relaxed) == 0) continue;
      for (uint64_t bits = rung_[word].exchange(0); bits != 0; bits &= bits - 1) {
        visit(word * 64 + std::countr_zero(bits));
      }
    }
  }
  /// Returns once there may be news. It polls for `spin` before it sleeps.
  void wait(Duration spin);
  /// Asks sources to wake the owner from now on. False if there is news already.
  bool try_sleep();
  void wake_up() { asleep_.store(0); }

 private:
  bool has_news() const;
  /// Whether the owner needs waking.
  bool mark(uint32_t source);

  std::atomic<uint32_t> asleep_;
  std::atomic<uint32_t> wake_count_;  ///< The futex word.
  std::array<std::atomic<uint64_t>, kSources / 64> rung_;
};

}  // namespace seamgrid::pool
