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

}  // namespace seamgrid::simulator
