#include "bench/distance_report.h"

#include <fmt/core.h>

namespace seamgrid {

nlohmann::ordered_json distance_json(const DistancePoint& point) {
  const bool apart_is_better = point.pipelined_apart.throughput <= point.pipelined_on_grid.throughput;
  const Pace& pipelined = apart_is_better ? point.pipelined_apart : point.pipelined_on_grid;
  return {
      {"distance", point.distance},
      {"units", point.units},
      {"grid_units", point.grid.units()},
      {"grid", to_string(point.grid)},
      {"core", point.windowing.core},
      {"buffer", point.windowing.buffer},
      {"defects_per_round", point.defects_per_round},
      {"window_us_per_round", point.on_grid.throughput},
      {"window_p50_us_per_round", point.on_grid.window.median},
      {"window_p99_us_per_round", point.on_grid.window.p99},
      {"window_p999_us_per_round", point.on_grid.window.p999},
      {"window_max_us_per_round", point.on_grid.window.max},
      {"from_last_round_p50_us", point.on_grid.window.median * point.windowing.core},
      {"pipelined_us_per_round", pipelined.throughput},
      {"pipelined_on_grid_us_per_round", point.pipelined_on_grid.throughput},
      {"pipelined_on_grid_p99_latency_us", point.pipelined_on_grid.window.p99 * point.windowing.core},
      {"pipelined_apart_us_per_round", point.pipelined_apart.throughput},
      {"pipelined_apart_p99_latency_us", point.pipelined_apart.window.p99 * point.windowing.core},
      {"one_core_us_per_round", point.one_core.throughput},
      {"one_core_p50_us_per_round", point.one_core.window.median},
      {"one_core_p99_us_per_round", point.one_core.window.p99},
      {"exchanges", point.exchanges.median},
      {"exchanges_p99", point.exchanges.p99},
      {"messages", point.messages.median},
      {"messages_p99", point.messages.p99},
      {"tree_messages", point.tree_messages.median},
      {"mean_units", point.mean_units},
      {"given_up", point.given_up},
      {"growth_work", point.growth_work},
  };
}

std::string distance_table_head() {
  return "                           ------------- microseconds for each round ------------  --- a window "
         "---\n"
         "                 defects      one  ---- one window in flight ---  -- pipelined --  exchanges "
         "messages\n"
         "  d units grid   a round     core    mean  median    p99   p99.9  on grid   apart  median p99  "
         "median\n";
}

std::string distance_table_row(const DistancePoint& point) {
  const Spread& window = point.on_grid.window;
  return fmt::format(
      "{:3} {:5} {:7}{:7.1f} {:8.3f} {:7.3f} {:7.3f} {:6.2f} {:7.2f} {:8.3f} {:7.3f} {:7} {:3} {:7}\n",
      point.distance, point.units, to_string(point.grid), point.defects_per_round, point.one_core.throughput,
      point.on_grid.throughput, window.median, window.p99, window.p999, point.pipelined_on_grid.throughput,
      point.pipelined_apart.throughput, point.exchanges.median, point.exchanges.p99, point.messages.median);
}

}  // namespace seamgrid
