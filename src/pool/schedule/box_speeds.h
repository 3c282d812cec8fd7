#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace seamgrid::pool {

/// How quickly each box of a stream's chain has lately run. An idle pool gives a box to the same unit each
/// time, and a core that shares its hardware with a busy one is up to twice as slow. A chain goes at the pace
/// of its slowest slice, so those get fewer rounds.
class BoxSpeeds {
 public:
  struct Sample {
    uint32_t unit = 0;
    double time = 0;  ///< For equal work.
  };

  /// For `Split::speeds`.
  Bytes of(uint32_t boxes) const {
    if (boxes_.size() != boxes) return {};
    Bytes speeds(boxes);
    std::ranges::transform(boxes_, speeds.begin(), [](const Sample& box) { return kUsualSpeed / box.time; });
    return speeds;
  }

  /// By box. One that changes units starts afresh, since its past says nothing of the next.
  void add(const std::vector<Sample>& samples) {
    double mean = 0;
    for (const Sample& sample : samples) mean += sample.time / static_cast<double>(samples.size());
    if (mean == 0) return;
    if (boxes_.size() != samples.size()) boxes_.assign(samples.size(), {UINT32_MAX, 1});
    for (size_t box = 0; box < samples.size(); box++) {
      auto& [unit, slowness] = boxes_[box];
      const double latest = std::clamp(samples[box].time / mean, 1 / kMostRatio, kMostRatio);
      const bool has_stayed = std::exchange(unit, samples[box].unit) == samples[box].unit;
      slowness = has_stayed ? slowness + (latest - slowness) / kWindows : 1;
    }
  }

 private:
  static constexpr double kUsualSpeed = 64;
  static constexpr double kMostRatio = 2;  ///< More than that is a pause.
  static constexpr double kWindows = 6;    ///< That it remembers.

  std::vector<Sample> boxes_;  ///< Invariant: each time is within kMostRatio of 1.
};

}  // namespace seamgrid::pool
