#pragma once

#include <cmath>

#include "base/clock.h"

namespace seamgrid::pool {

/// A rate of work, over about the last `kMemoryMs`.
template <int kMemoryMs>
class WorkRate {
 public:
  void add(Duration cost, Time now) { add_units(to_seconds(cost) / kMemorySeconds, now); }
  /// Takes over the `units` of another with the same memory.
  void add_units(double more, Time now) {
    units_ = units(now) + more;
    updated_ = now;
  }
  /// How many units it would keep busy.
  double units(Time now) const {
    return now == updated_ ? units_ : units_ * std::exp(-to_seconds(now - updated_) / kMemorySeconds);
  }

 private:
  static constexpr double kMemorySeconds = kMemoryMs / 1e3;

  double units_ = 0;
  Time updated_;
};

using RecentWork = WorkRate<100>;
/// For `StreamDecoder::cores`.
using CoresTaken = WorkRate<2000>;

}  // namespace seamgrid::pool
