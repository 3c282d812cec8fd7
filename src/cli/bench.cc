#include <fmt/core.h>

#include <random>

#include "base/error.h"
#include "base/parallel.h"
#include "bench/distance_report.h"
#include "cli/allocator.h"
#include "cli/command.h"
#include "sweep/devices/model_cache.h"

namespace seamgrid {
namespace {

struct DistanceFlags {
  ModularCircuit circuit;
  std::vector<uint32_t> distances{15, 21, 27, 33, 39, 45, 51};
  DistanceOptions options;
  std::string grid;
  std::string protocol;
  std::string rule{rule_name(kDefaultRule)};
  bool even_cuts = false;
  bool never_give_up = false;
  bool json = false;
};

int run_distance(DistanceFlags flags) {
  DistanceOptions& options = flags.options;
  if (!flags.grid.empty()) options.grid = parse_grid_shape(flags.grid);
  if (!flags.protocol.empty()) options.protocol = parse_grid_protocol(flags.protocol);
  options.rule = parse_rule(flags.rule);
  options.cuts = flags.even_cuts ? Cuts::kEven : Cuts::kBalanced;
  options.effort = flags.never_give_up ? Effort::kUnbounded : Effort::kBounded;
  std::vector<ModelSource> sources;
  for (const uint32_t distance : flags.distances) {
    flags.circuit.distance = distance;
    sources.emplace_back(flags.circuit);
  }
  const auto devices = ModelCache().load_all(sources);

  keep_heap_warm();  // This thread runs the pool, as a node's does.
  if (!flags.json) fmt::print("{}", distance_table_head());
  auto entries = nlohmann::ordered_json::array();
  for (size_t i = 0; i < devices.size(); i++) {
    const DistancePoint point = measure_distance(flags.distances[i], *devices[i], options);
    entries.push_back(distance_json(point));
    entries.back().update({{"p_bulk", flags.circuit.p_bulk},
                           {"p_seam", flags.circuit.p_seam},
                           {"rule", rule_name(options.rule)},
                           {"protocol", protocol_name(point.protocol)},
                           {"windows", options.windows},
                           {"seed", options.seed},
                           {"cores", usable_cores()}});
    if (!flags.json) fmt::print("{}", distance_table_row(point));
    std::fflush(stdout);
  }
  if (flags.json) fmt::print("{}\n", entries.dump(2));
  return 0;
}

Command::Action configure(CLI::App& bench) {
  constexpr uint32_t kMaxDistance = 101;
  constexpr double kMaxNoise = 0.5;
  auto flags = std::make_shared<DistanceFlags>();
  DistanceOptions& options = flags->options;
  // One core feeds the units, and one is left to the system.
  options.max_units = std::clamp<size_t>(usable_cores(), 3, options.max_units + 2) - 2;
  options.seed = std::random_device()();

  bench.require_subcommand(1);
  CLI::App& app = *bench.add_subcommand("distance", "Decode time per round against distance, on two modules");
  app.option_defaults()->always_capture_default();
  app.add_option("--p_bulk", flags->circuit.p_bulk, "Noise inside a module")
      ->check(CLI::Range(1e-9, kMaxNoise));
  app.add_option("--p_seam", flags->circuit.p_seam, "Noise on the gates between modules")
      ->check(CLI::Range(0.0, kMaxNoise));
  app.add_option("--distances", flags->distances, "Of one module")
      ->delimiter(',')
      ->check(CLI::Range(3U, kMaxDistance));
  app.add_option("--windows", options.windows, "How many to time at each distance")
      ->check(CLI::Range(1U, 10'000'000U));
  auto* max_units =
      app.add_option("--max_units", options.max_units, "Units grow with a window's volume, up to this")
          ->check(CLI::Range(1U, kMaxGridUnits));
  app.add_option("--grid", flags->grid, "Use this grid at every distance, such as 12x6x4")
      ->excludes(max_units);
  app.add_flag("--even_cuts", flags->even_cuts,
               "Give boxes equal room, so that an even x cuts along the seam");
  app.add_flag("--never_give_up", flags->never_give_up,
               "Keep a window on its grid however long regrowing takes");
  app.add_option("--protocol", flags->protocol,
                 "chain or settle-alone. The default is the quickest for the grid");
  app.add_option("--rule", flags->rule, "plain, correlated, accurate, ensemble or matching")
      ->capture_default_str();
  app.add_option("--seed", options.seed, "Of the noise")->default_str("fresh");
  app.add_flag("--json", flags->json, "Print a JSON list, which python -m seamgrid.distance_plot draws");
  app.footer("Example:\n  seamgrid bench distance --p_bulk 0.003");
  return [flags] { return run_distance(*flags); };
}

const Command kBench("bench", "Measure the decoder on this machine", configure);

}  // namespace
}  // namespace seamgrid
