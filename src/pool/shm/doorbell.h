#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstdint>
#include <optional>

namespace seamgrid::pool {

/// Tells one owner which of many sources have news. It lives in shared memory, and starts as zero bytes.
/// Only the owner clears anything, so a source that stops at any instruction can't hide another's ring.
class alignas(64) Doorbell {
 public:
  static constexpr uint32_t kSources = 1024;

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
  /// Tells a source that the owner polls it, so that it need not ring.
  void watch(uint32_t source) { watched_[source / 64].fetch_or(bit_of(source)); }
  /// The owner must then poll the watched sources once more.
  void stop_watching();
  /// Sleeps until there may be news, or for `most` if that is given.
  void wait(std::optional<std::chrono::microseconds> most = {});
  /// Asks sources to wake the owner from now on. False if there is news already.
  bool try_sleep();
  void wake_up() { asleep_.store(0); }

 private:
  friend class BellPush;

  static uint64_t bit_of(uint32_t source) { return uint64_t{1} << source % 64; }
  bool has_news() const;

  std::atomic<uint32_t> asleep_;
  std::atomic<uint32_t> wake_count_;  ///< The futex word.
  std::array<std::atomic<uint64_t>, kSources / 64> rung_;
  alignas(64) std::array<std::atomic<uint64_t>, kSources / 64> watched_;
};

/// One source's way to ring a doorbell.
class BellPush {
 public:
  /// With an `eventfd`, the owner sleeps in an event loop, after `try_sleep`. Otherwise it sleeps in `wait`.
  BellPush(Doorbell& bell, uint32_t source, int eventfd = -1)
      : bell_(bell), source_(source), eventfd_(eventfd) {}

  /// Makes sure that the owner will see what was written before.
  void ring() const;
  bool seems_watched() const {
    return (bell_.watched_[source_ / 64].load(std::memory_order_relaxed) & Doorbell::bit_of(source_)) != 0;
  }

 private:
  Doorbell& bell_;
  uint32_t source_;
  int eventfd_;
};

}  // namespace seamgrid::pool
