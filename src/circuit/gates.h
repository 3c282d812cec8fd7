#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace seamgrid::circuit {

/// Bit 0 is X and bit 1 is Z.
using Pauli = uint8_t;
constexpr Pauli kX = 1;
constexpr Pauli kZ = 2;
constexpr Pauli kY = 3;

constexpr bool anticommute(Pauli a, Pauli b) { return a != 0 && b != 0 && a != b; }
/// The power of i in the product of a and b.
constexpr uint8_t product_phase(Pauli a, Pauli b) {
  return !anticommute(a, b)                                                     ? 0
         : (a == kX && b == kY) || (a == kY && b == kZ) || (a == kZ && b == kX) ? 1
                                                                                : 3;
}

/// One of Stim's instructions.
struct Gate {
  enum class Sort : uint8_t {
    kIgnored,
    kUnitary,
    kRotation,  ///< A quarter turn about each product of Paulis.
    kMeasure,
    kReset,
    kMeasureAndReset,
    kPad,            ///< Its targets are the results.
    kNoise,          ///< Paulis on each qubit, or pair.
    kHeraldedNoise,  ///< The same, with a result for each that is 0 without noise.
    kProductNoise,   ///< All its targets at once.
    kDetector,
    kObservable,
    kShift,
    kRepeat,
  };
  /// What a unitary gate makes of two Paulis, going back in time.
  struct Image {
    Pauli first;
    Pauli second;
    uint8_t phase;  ///< 0 or 2.
  };

  Sort sort = Sort::kIgnored;
  uint8_t arity = 1;                  ///< The targets that go together, or 0 if `*` joins them.
  Pauli basis = 0;                    ///< Of a measurement, reset or error, if it has just one.
  bool is_inverse = false;            ///< Of a rotation.
  std::array<Image, 16> images = {};  ///< By first + 4 * second.

  bool measures() const {
    return sort == Sort::kMeasure || sort == Sort::kMeasureAndReset || sort == Sort::kPad ||
           sort == Sort::kHeraldedNoise;
  }
  /// What it does to the other qubit if a classical bit takes the place of target 0 or 1. 0 if none may.
  Pauli controlled_by(int target) const;
};

/// Null if Stim has none of this name, which is in capitals.
const Gate* find_gate(std::string_view name);

}  // namespace seamgrid::circuit
