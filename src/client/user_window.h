#pragma once

#include <atomic>
#include <cstdint>

namespace seamgrid {

/// The unacknowledged bytes of one user's producers in one client. Without a bound on them, a user with many
/// streams could fill the connections and the nodes' disk queues, where everyone waits in one line.
struct UserWindow {
  static constexpr int64_t kBytes = int64_t{16} << 20;

  /// Whether a producer with this much unacknowledged must wait. One with very little never does.
  bool stops(int64_t own) const { return bytes >= kBytes && own > kBytes / 8 / producers; }

  std::atomic<int64_t> bytes = 0;
  std::atomic<int64_t> producers = 0;
};

}  // namespace seamgrid
