#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/clock.h"

namespace seamgrid {

/// How much later than its run's a stream's clock starts, and stops. It has the same rounds either way.
///
/// Otherwise all streams of an entry would end each window in the same instant, and all of the run their
/// last. Steps of the golden ratio spread any consecutive streams evenly. See
/// journal/measurements/many-streams.md.
inline Duration stagger_of(uint32_t stream, size_t streams) {
  constexpr double kSecondsPerStream = 200e-6;
  constexpr double kMostSeconds = 2;
  const double span = std::min(kSecondsPerStream * static_cast<double>(streams), kMostSeconds);
  return from_seconds(span * std::fmod(stream * std::numbers::phi, 1.0));
}

}  // namespace seamgrid
