#pragma once

#include "cli/command.h"
#include "sweep/results/failed_shots.h"
#include "sweep/workload.h"

namespace seamgrid {

/// The workload's file, and the options that change it.
inline void add_workload_flags(CLI::App& app, Path& workload, WorkloadChanges& changes) {
  app.add_option("workload", workload, "A TOML file of streams")->required()->type_name("FILE");
  app.add_option("--seconds", changes.seconds, "Replaces the workload's `seconds`");
  app.add_option("--scale", changes.scale, "Multiplies every clock");
  app.add_option("--seed", changes.seed, "Replaces the workload's `seed`");
}

inline void add_failure_flags(CLI::App& app, FailureSaving& failures) {
  app.add_option("--save_failures", failures.per_point,
                 "Saves up to N shots with logical errors for each point")
      ->type_name("N")
      ->check(CLI::Range(0, 1000000).description(""));
  app.add_option("--failures_format", failures.format, "Stim's format for those shots")
      ->capture_default_str();
}

}  // namespace seamgrid
