#pragma once

#include "circuit/back_tracer.h"

namespace seamgrid::device {

/// What happens if one result is read wrongly.
struct Misreading {
  /// It flips these: those that name it, and those of the gates that it controls.
  circuit::Parities detectors;
  circuit::Parities observables;
  /// The circuit's own readout noise, as docs/soft-input.md defines it.
  double chance = 0;
  /// Whether that is a flip's, and a likelier flip comes just before. Then either may be meant.
  bool is_ambiguous = false;
  bool is_padding = false;  ///< Then the circuit fixes its value.
  uint32_t line = 0;        ///< Of its measurement.
};

/// By measurement of a shot of the circuit, in which no `rec` is before the first.
std::vector<Misreading> find_misreadings(const circuit::Circuit& circuit, const circuit::Unrolled& shot);

}  // namespace seamgrid::device
