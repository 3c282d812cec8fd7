#pragma once

#include <optional>
#include <random>
#include <vector>

#include "grid/window_part.h"

namespace seamgrid {

struct SimulatedWindow {
  /// As from `reference_slab`, unless the grid leaves the window to one unit.
  std::optional<std::vector<SlabEdge>> edges;
  GridCounts counts;
  uint64_t overtaken = 0;  ///< Messages that arrived after a later one between the same two units.
  uint64_t transcripts_held = 0;
  uint64_t transcripts_refuted = 0;
};

/// Runs all parts of a window on the calling thread. `random` decides which unit moves next, which units
/// stall, and when each message arrives. Fails the test if a part writes to a unit that is neither its
/// neighbour nor next to it in the tree, or if the parts don't all finish alike.
SimulatedWindow simulate_window(const GridWindow& window, RoundsView defects, std::mt19937_64& random);

/// The same for a chain, in random legs with random scouts.
SimulatedWindow simulate_legs(const GridWindow& window, RoundsView defects, std::mt19937_64& random);

}  // namespace seamgrid
