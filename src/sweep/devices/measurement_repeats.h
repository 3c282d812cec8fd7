#pragma once

#include <cstdint>
#include <string_view>

namespace seamgrid {

struct CircuitLength {
  /// How often it measures the same product of Paulis with new noise, for its median result. In a memory that
  /// is its noisy rounds, and in a Floquet code its periods.
  uint64_t repeats = 0;
  bool has_one_layer_of_noise = false;  ///< Its detectors' coordinates are then all of space.
  /// The most measurements that can follow one another. Each instruction counts as often as it measures any
  /// one qubit, since Stim joins equal instructions.
  uint64_t layers = 0;
  /// As `repeats`, but of the measurements that have a chance of their own to be wrong.
  uint64_t noisy_repeats = 0;
};

/// Empty if only Stim can read the text.
CircuitLength length_of_circuit(std::string_view circuit);

}  // namespace seamgrid
