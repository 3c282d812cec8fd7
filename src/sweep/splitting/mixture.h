#pragma once

#include <cmath>
#include <memory>

#include "sweep/splitting/fault_process.h"
#include "sweep/splitting/judge.h"

namespace seamgrid::splitting {

/// The noise of a ladder's shots at any heat. At heat 1, each heated process has its own rates.
struct Mixture {
  using Process = std::shared_ptr<const FaultProcess>;
  /// Mechanisms of about one rate. Once they are as good as random, only the quieter ones go on rising.
  struct Heated {
    Process process;
    double most_factor = 1;
    /// Two erasures do the work of one error. At half the pace, heat favours neither.
    double pace = 1;
    double exponent = 1;
    uint32_t family = 0;  ///< Those of one share their exponent.

    /// Of its rates.
    double factor_at(double heat) const { return std::min(std::pow(heat, pace * exponent), most_factor); }
    double mean_at(double heat) const { return factor_at(heat) * process->mean(); }
    bool rises_at(double heat) const { return exponent > 0 && factor_at(heat) < most_factor; }
  };

  /// Cuts a process by its rates, and sets its erasures apart.
  static std::vector<Heated> bands_of(const FaultSpace& space, const FaultProcess& process);

  /// Heats these too, as the next family.
  void add_family(std::span<const Heated> bands);
  /// Of the faults that aren't pinned.
  double mean_at(double heat) const;
  /// Of those that more heat would raise.
  double rising_mean_at(double heat) const;

  Watched watched;
  std::vector<Process> pinned;  ///< A shot starts with one fault of each, whatever the heat.
  std::vector<Heated> heated;   ///< By `Fault::source`.
  uint32_t families = 1;
};

}  // namespace seamgrid::splitting
