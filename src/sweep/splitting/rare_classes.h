#pragma once

#include "sweep/splitting/fault_sizes.h"
#include "sweep/splitting/mixture.h"

namespace seamgrid::splitting {

/// A process, cut into the faults that hot shots often have and those that they can't be trusted to.
struct RareClasses {
  RareClasses(const FaultSpace& space, const FaultSizes& sizes, const FaultProcess& process);

  /// Its mechanisms have one size, and similar rates above 0.
  struct Rare {
    Mixture::Process process;
    std::vector<Mixture::Heated> bands;
  };

  std::vector<Mixture::Heated> common;
  std::vector<Rare> rare;
};

}  // namespace seamgrid::splitting
