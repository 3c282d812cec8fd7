#pragma once

#include <cmath>

#include "base/clock.h"

namespace seamgrid::pool {

/// The share of a measurement that still counts at this age.
inline double fading(Duration age, double memory_seconds) {
  return std::exp(-to_seconds(age) / memory_seconds);
}

/// A rate of work, over about the last 100 ms.
class RecentWork {
 public:
  void add(Duration cost, Time now) {
    units_ = units(now) + to_seconds(cost) / kMemorySeconds;
    updated_ = now;
  }
  /// How many units it would keep busy.
  double units(Time now) const { return units_ * fading(now - updated_, kMemorySeconds); }

 private:
  static constexpr double kMemorySeconds = 0.1;

  double units_ = 0;
  Time updated_;
};

}  // namespace seamgrid::pool
