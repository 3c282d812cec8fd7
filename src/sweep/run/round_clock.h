#pragma once

#include "base/clock.h"
#include "sweep/workload.h"

namespace seamgrid {

/// When a device's rounds are due. It is arithmetic alone, so it never waits for anyone.
class RoundClock {
 public:
  RoundClock(Time start, double rate, const Burst& burst);

  /// The moment at which the round has been measured.
  Time due(Round round) const;
  /// How many rounds are due by then.
  Round due_by(Time time) const;
  /// Numbers the rounds from this one on as 0, 1, 2...
  void count_from(Round round) { skipped_ = round; }

 private:
  Time start_;
  Round skipped_ = 0;
  double rate_;
  Burst burst_;
  double burst_rounds_;   ///< In the fast part of one period.
  double period_rounds_;  ///< In all of it.
};

}  // namespace seamgrid
