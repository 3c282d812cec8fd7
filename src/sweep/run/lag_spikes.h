#pragma once

#include <set>
#include <vector>

#include "sweep/check/late_rounds.h"

namespace seamgrid {

/// Finds the times at which corrections came late, and how many streams each touched. One stream points at
/// its own windows or node, and nearly all at a disk or the host.
class LagSpikes {
 public:
  struct Spike {
    double start_s = 0;  ///< When its first late correction was seen, from the start of the run.
    double end_s = 0;    ///< The same for its last.
    Duration longest{};
    size_t streams = 0;
  };
  static constexpr Duration kLate = LateRounds::kLate;
  static constexpr size_t kMostKept = 1000;

  /// `seconds` never falls.
  void add(double seconds, size_t stream, Duration lag);

  size_t count() const { return count_; }
  /// In order of time. If there were too many, those with the shortest lags are left out.
  const std::vector<Spike>& kept() const { return kept_; }

 private:
  std::vector<Spike> kept_;
  std::set<size_t> touched_;  ///< By the last.
  size_t count_ = 0;
};

}  // namespace seamgrid
