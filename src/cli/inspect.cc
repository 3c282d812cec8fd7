#include <fmt/format.h>

#include "base/parallel.h"
#include "cli/command.h"
#include "model/compile.h"
#include "pool/planner.h"

namespace seamgrid {
namespace {

void print_rounds(const Model& model) {
  const Round length = model.source_length();
  const auto [head, period, tail] = model.folding();
  fmt::print("rounds       {}\n", length);
  fmt::print("detectors    {}\n", model.first_detector(length, length));
  fmt::print("observables  {}\n", model.observable_count());
  if (period == 0) {
    fmt::print("folding      none: shots have {} rounds\n", length);
  } else {
    fmt::print("folding      {} head rounds, {} repeated, {} tail rounds\n", head, period, tail);
  }
  const RoundKind& middle = model.kind(length / 2, length);
  double defects = 0;
  for (const float chance : middle.defect_chances) defects += chance;
  fmt::print("middle round {} detectors, {} edges, about {:.1f} defects\n", middle.detectors,
             middle.edges.size(), defects);
}

void print_window(const Model& model) {
  const auto [core, buffer] = model.windowing();
  if (core == 0) {
    fmt::print("window       none: shots are decoded whole\n");
  } else {
    fmt::print("window       core of {} rounds, buffer of {}\n", core, buffer);
  }
  fmt::print("endless      {}\n", model.allows_length(kEndless) ? "allowed" : "not allowed");
  if (model.is_matched())
    fmt::print(
        "half-passes  by exact matching, not union-find, since most edges end in hubs or a check is dead\n");
}

void print_grids(const Model& model, uint32_t units) {
  for (const Rule rule : kRules) {
    fmt::print("grid         {} of {} idle units for the {} rule; a window takes one unit about {:.2g} ms\n",
               to_string(plan_grid(model, rule, units)), units, rule_name(rule),
               to_seconds(window_cost(model, rule)) * 1e3);
  }
}

Command::Action configure(CLI::App& app) {
  auto path = std::make_shared<std::string>();
  app.add_option("MODEL", *path, "A Stim detector error model")->required();
  auto units = std::make_shared<uint32_t>(usable_cores());
  app.add_option("--units", *units, "Plan for a machine with this many units (default: one for each core)")
      ->check(CLI::Range(1U, kMaxGridUnits));
  app.footer("Example:\n  seamgrid inspect model.dem");
  return [path, units] {
    const Model model = compile_model_file(*path);
    print_rounds(model);
    print_window(model);
    print_grids(model, *units);
    fmt::print("compiled     {} bytes, {} kinds of round, id {}\n", model.bytes().size(),
               model.kinds().size(), model.id());
    return 0;
  };
}

const Command kInspect("inspect", "Print a model's rounds, window and planned grid", configure);

}  // namespace
}  // namespace seamgrid
