#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/bytes.h"

namespace seamgrid::pool {

/// How quickly each box of a stream's chain has lately run. An idle pool gives a box to the same unit each
/// time, and a core that shares its hardware with a busy one is up to twice as slow. A chain goes at the pace
/// of its slowest slice, so those get fewer rounds.
class BoxSpeeds {
 public:
  /// For `Split::speeds`.
  Bytes of(uint32_t boxes) const {
    if (slowness_.size() != boxes) return {};
    Bytes speeds(boxes);
    std::ranges::transform(slowness_, speeds.begin(), [](double slowness) { return kUsualSpeed / slowness; });
    return speeds;
  }

  /// `times` are by box, for equal work.
  void add(const std::vector<double>& times) {
    const double mean = std::reduce(times.begin(), times.end()) / static_cast<double>(times.size());
    if (mean == 0) return;
    if (slowness_.size() != times.size()) slowness_.assign(times.size(), 1);
    for (size_t box = 0; box < times.size(); box++)
      slowness_[box] +=
          (std::clamp(times[box] / mean, 1 / kMostRatio, kMostRatio) - slowness_[box]) / kWindows;
  }

 private:
  static constexpr double kUsualSpeed = 64;
  static constexpr double kMostRatio = 2;  ///< More than that is a pause.
  static constexpr double kWindows = 6;    ///< That it remembers.

  std::vector<double> slowness_;  ///< By box. Invariant: within kMostRatio of 1.
};

}  // namespace seamgrid::pool
