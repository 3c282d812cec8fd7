#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace seamgrid::roundlog {

/// Tells a stream that is between two batches from one that has stopped.
class BatchPace {
 public:
  /// A stream whose batches are further apart rests after each.
  static constexpr Duration kLongestGap = std::chrono::seconds(2);

  void on_batch(Time now) {
    const Duration gap = now - std::exchange(last_, now);
    usual_gap_ = gap > kLongestGap ? Duration() : std::max(gap, usual_gap_ - gap / 4);
  }
  /// A longer silence is unusual.
  Duration patience() const { return std::min(usual_gap_ + usual_gap_ / 2, kLongestGap); }
  Time last_batch() const { return last_; }

 private:
  Time last_ = Time() - 2 * kLongestGap;
  Duration usual_gap_{};  ///< The longest of late.
};

}  // namespace seamgrid::roundlog
