#pragma once

#include <cmath>

#include "runtime/turn_clock.h"

namespace seamgrid {

/// How often a client's loop turns, given its batches of rounds and of corrections. Zero for no clock.
///
/// A turn writes to every link, so with more of them the period is longer at the same load. Among few streams
/// it goes by the load, since their producers may be waiting for each answer. Among many it stays near a
/// millisecond, or a loop at a tenth of its load would spend more on turns than on batches. See
/// journal/measurements/client-cost.md.
inline Duration turn_period(double batches_per_s, size_t links, size_t streams) {
  constexpr double kLoadForMillisecond = 48'000;
  constexpr double kManyStreams = 32;
  constexpr double kShareOfGap = 0.04;  // Slow streams wait longer, by the time between their batches.
  const double load = batches_per_s * static_cast<double>(links) / kLoadForMillisecond;
  const double crowd = std::clamp((static_cast<double>(streams) - 1) / kManyStreams, 0.0, 1.0);
  const double gap_ms = 2e3 * static_cast<double>(streams) / std::max(batches_per_s, 1.0);
  const double among_many =
      std::clamp(std::max(1.0, kShareOfGap * gap_ms), std::sqrt(load), 2 * std::sqrt(load));
  const Duration period = from_seconds(1e-3 * std::lerp(load, among_many, crowd));
  return period < TurnClock::kShortestPeriod ? Duration() : std::min(period, TurnClock::kLongestPeriod);
}

}  // namespace seamgrid
