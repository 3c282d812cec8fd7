#include "sweep/run/round_clock.h"

#include <algorithm>
#include <cmath>

namespace seamgrid {

RoundClock::RoundClock(Time start, double rate, const Burst& burst)
    : start_(start),
      rate_(rate),
      burst_(burst),
      burst_rounds_(rate * burst.factor * burst.for_s),
      period_rounds_(burst_rounds_ + rate * (burst.every_s - burst.for_s)) {}

Time RoundClock::due(Round round) const {
  const auto rounds = static_cast<double>(skipped_ + round + 1);
  double seconds = rounds / rate_;
  if (burst_.for_s > 0) {
    const double periods = std::floor(rounds / period_rounds_);
    const double rest = rounds - periods * period_rounds_;
    const double fast = std::min(rest, burst_rounds_);
    seconds = periods * burst_.every_s + (fast / burst_.factor + rest - fast) / rate_;
  }
  return start_ + from_seconds(std::min(seconds, 10 * kMaxSweepSeconds));
}

Round RoundClock::due_by(Time time) const {
  if (time <= start_) return 0;
  // Half a nanosecond more makes up for `due`, which rounds down to whole ones.
  const double seconds = to_seconds(time - start_) + 0.5e-9;
  const double periods = std::floor(seconds / burst_.every_s);
  const double rest = seconds - periods * burst_.every_s;
  const double fast = std::min(rest, burst_.for_s);
  const double rounds = periods * period_rounds_ + rate_ * (fast * burst_.factor + rest - fast);
  return std::max(static_cast<Round>(std::min(rounds, 1e18)), skipped_) - skipped_;
}

}  // namespace seamgrid
