#pragma once

#include <algorithm>

#include "base/backoff.h"

namespace seamgrid::roundlog {

/// How much a node asks its peers for at a time, and how long it waits. Copies share a connection with
/// heartbeats. If they queued there, the peer would seem silent, and each fetch that was given up and asked
/// for again would lengthen the queue.
class FetchPace {
 public:
  explicit FetchPace(size_t most_bytes)
      : most_bytes_(most_bytes), bytes_(std::max(least_bytes(), most_bytes / 8)) {}

  size_t bytes() const { return bytes_; }
  Duration timeout() const { return timeout_; }

  /// `was_cut_short` if the peer has more.
  void on_answer(Duration after, bool was_cut_short) {
    timeout_ = std::clamp(std::max(4 * after, timeout_ - timeout_ / 8), kTimeout.first, kTimeout.longest);
    if (after > kSlow) return shrink();
    if (was_cut_short) bytes_ = std::min(most_bytes_, bytes_ + bytes_ / 8);
  }
  void on_timeout() { shrink(); }
  /// So the fetch wasn't lost.
  void on_late_answer() { timeout_ = kTimeout.after(timeout_); }

 private:
  static constexpr Duration kSlow = std::chrono::milliseconds(200);
  static constexpr Backoff kTimeout{std::chrono::milliseconds(700), std::chrono::seconds(8)};

  size_t least_bytes() const { return std::min(most_bytes_, size_t{16} << 10); }
  void shrink() { bytes_ = std::max(least_bytes(), bytes_ - bytes_ / 4); }

  const size_t most_bytes_;
  size_t bytes_;
  Duration timeout_ = kTimeout.first;
};

}  // namespace seamgrid::roundlog
