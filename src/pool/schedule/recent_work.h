#pragma once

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
    // Divides by exp(age), from the series of its fourth root. The library's tables would be a cache miss for
    // each window.
    const double age = to_seconds(now - updated_) * (1 / kMemorySeconds);
    const double part = age / 4;
    const double root = 1 + part * (1 + part * (1. / 2 + part * (1. / 6 + part * (1. / 24))));
    return units_ / (root * root * (root * root));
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
