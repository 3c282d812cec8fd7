#pragma once

#include <cmath>
#include <memory>

#include "sweep/splitting/fault_process.h"

namespace seamgrid::splitting {

/// The noise of a ladder's shots at any heat. At heat 1, each heated process has its own rates.
struct Mixture {
  using Process = std::shared_ptr<const FaultProcess>;
  struct Heated {
    Process process;
    double exponent = 1;  ///< Its rates are multiplied by the heat to this power.

    double mean_at(double heat) const { return std::pow(heat, exponent) * process->mean(); }
  };

  /// Of the faults that aren't pinned.
  double mean_at(double heat) const {
    double mean = 0;
    for (const Heated& each : heated) mean += each.mean_at(heat);
    return mean;
  }

  std::vector<Process> pinned;  ///< A shot starts with one fault of each, whatever the heat.
  std::vector<Heated> heated;   ///< By `Fault::source`.
};

}  // namespace seamgrid::splitting
