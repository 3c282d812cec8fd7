#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace seamgrid {

/// Chooses how often a node's loop turns. A turn costs a wake-up, a journal frame and a write to each link,
/// however little it carries, and a round waits for about four turns. So a quiet node answers at once, and
/// the period grows with the number of batches that it would otherwise wake for. See journal/node-loop.md.
class TurnClock {
 public:
  /// At this many batches a second, the period is 1 ms.
  static constexpr double kBatchesForMillisecond = 16'000;
  static constexpr Duration kLongestPeriod = std::chrono::milliseconds(2);
  /// A shorter sleep costs as much as the wake-ups that it saves.
  static constexpr Duration kShortestPeriod = std::chrono::microseconds(200);

  void count_batch() { batches_++; }

  /// From the batches since the last call. Zero for no clock.
  Duration period(Time now) {
    const double rate =
        static_cast<double>(std::exchange(batches_, 0)) / to_seconds(now - std::exchange(since_, now));
    const Duration period = from_seconds(1e-3 * rate / kBatchesForMillisecond);
    return period < kShortestPeriod ? Duration() : std::min(period, kLongestPeriod);
  }

 private:
  uint64_t batches_ = 0;
  Time since_;
};

}  // namespace seamgrid
