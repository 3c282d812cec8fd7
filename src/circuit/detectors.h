#pragma once

#include "circuit/back_tracer.h"

namespace seamgrid::circuit {

/// How `stim m2d` finds a detection event: as the sum, modulo 2, of all these.
struct Detector {
  std::vector<uint32_t> measurements;  ///< Numbered in the shot. Sorted.
  std::vector<uint32_t> sweep_bits;    ///< Sorted.
  bool is_negated = false;
  uint32_t declared = 0;  ///< After so many measurements.
  uint32_t earliest = 0;  ///< No instruction that has fewer measurements before it matters.
};

/// A result that counts in an observable.
struct Inclusion {
  uint32_t observable;
  uint32_t measurement;
  uint32_t declared;
};

struct Declarations {
  std::vector<Detector> detectors;
  std::vector<Inclusion> inclusions;  ///< In the circuit's order.
};

/// Throws `Error`, with the line, if a detector is random or anything names a result before the first.
Declarations find_declarations(const Unrolled& shot, uint32_t qubits);

}  // namespace seamgrid::circuit
