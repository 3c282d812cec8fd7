#pragma once

#include "sim/bugs.testing.h"
#include "sim/process.testing.h"

namespace seamgrid::simulator {

struct Verdict {
  std::string violation;  ///< Empty if every promise was kept.
  Counters counters;
  uint64_t digest = 0;  ///< See `Wires::digest`.
  Duration simulated{};
};

/// Draws a cluster, its users and its faults from the seed, and runs them. See docs/internals/simulator.md.
Verdict run_story(uint64_t seed, Bug bug = Bug::kNone, bool tracing = false);
/// One with five replicas, and a job whose streams have thin entries.
Verdict run_thin_story(uint64_t seed, bool tracing = false);

}  // namespace seamgrid::simulator
