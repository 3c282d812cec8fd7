#pragma once

#include <optional>
#include <vector>

#include "grid/window_part.h"
#include "noise/simulated_device.h"

namespace seamgrid {

struct DistanceOptions {
  uint32_t windows = 2048;
  uint32_t max_units = 30;
  /// Unset, the units grow with the window's volume, from one at distance 15 up to `max_units`.
  std::optional<GridShape> grid;
  std::optional<GridProtocol> protocol;
  Cuts cuts = Cuts::kBalanced;
  Effort effort = Effort::kBounded;
  Rule rule = kDefaultRule;
  uint64_t seed = 0;
};

struct Spread {
  double median = 0;
  double p99 = 0;
  double p999 = 0;
  double max = 0;
};

/// One way of decoding a stream. Times are in microseconds for each round committed.
struct Pace {
  double throughput = 0;  ///< The whole time over all the rounds.
  Spread window;          ///< From a window's rounds being in memory to its correction.
};

struct DistancePoint {
  uint32_t distance = 0;
  uint32_t units = 0;
  GridShape grid;  ///< It may use only some of the units.
  Windowing windowing;
  GridProtocol protocol = GridProtocol::kChain;
  double defects_per_round = 0;
  Pace one_core;           ///< One window in flight, on one unit.
  Pace on_grid;            ///< One window in flight.
  Pace pipelined_on_grid;  ///< Many in flight, each on a grid.
  Pace pipelined_apart;    ///< Many in flight, each on one unit.
  Spread exchanges;        ///< Of a window on the grid, as are the rest.
  Spread messages;
  Spread tree_messages;
  double mean_units = 1;   ///< Fewer than the grid's while other programs take cores.
  double given_up = 0;     ///< The share of windows that the grid left to one unit.
  double growth_work = 1;  ///< How many times the grid grows a defect for each time that one unit does.
};

/// Times an endless stream of the device's noise on unit processes. Throws `Error` unless every way of
/// decoding it gives the same edges.
DistancePoint measure_distance(uint32_t distance, const SimulatedDevice& device,
                               const DistanceOptions& options);

}  // namespace seamgrid
