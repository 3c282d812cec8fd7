#pragma once

#include "cli/command.h"
#include "sweep/workload.h"

namespace seamgrid {

/// The workload's file, and the options that change it.
inline void add_workload_flags(CLI::App& app, Path& workload, WorkloadChanges& changes) {
  app.add_option("workload", workload, "A TOML file of streams")->required()->type_name("FILE");
  app.add_option("--seconds", changes.seconds, "Replaces the workload's `seconds`");
  app.add_option("--scale", changes.scale, "Multiplies every clock");
  app.add_option("--seed", changes.seed, "Replaces the workload's `seed`");
}

}  // namespace seamgrid
