#pragma once

#include "circuit/circuit.h"

namespace seamgrid::device {

/// The chance that a circuit gives each result of being read wrongly. That is the measurement's argument. If
/// it has none, it is that of a Pauli error that flips it with no gate between them, if the qubit is then
/// reset or left alone.
class ReadoutNoise {
 public:
  /// Shots may have more or fewer passes of the loop that is instruction `loop_place`, if there is one.
  ReadoutNoise(const circuit::Circuit& circuit, size_t loop_place);

  /// For a shot of so many measurements, or UINT64_MAX. Those in the same place have the same chance.
  uint64_t place_of(uint64_t measurement, uint64_t in_shot) const;
  double at(uint64_t place) const { return chances_.at(place); }

 private:
  std::vector<double> chances_;  ///< With three passes of the loop. The middle one stands for any number.
  uint64_t before_middle_ = 0;
  uint64_t in_pass_ = 0;
};

}  // namespace seamgrid::device
