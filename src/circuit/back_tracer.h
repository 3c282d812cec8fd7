#pragma once

#include <map>

#include "circuit/circuit.h"

namespace seamgrid::circuit {

/// A sorted set of the numbers that a `BackTracer`'s user gave to its parities.
using Parities = std::vector<uint32_t>;
void toggle(Parities& set, uint32_t parity);

/// Follows parities of measurements, such as detectors, back through a circuit. At each moment a parity is a
/// signed product of Paulis, of earlier results and of sweep bits, so just the errors that anticommute with
/// it flip it. One that noiseless runs determine comes to nothing but its sign and sweep bits.
class BackTracer {
 public:
  /// A Pauli of one parity.
  struct Factor {
    uint32_t parity;
    Pauli pauli;
  };
  struct Traits {
    uint8_t phase = 0;       ///< A power of i.
    bool is_random = false;  ///< It has anticommuted with a measurement or a reset.
    /// The measurements before the earliest reset or measurement that it has met.
    int64_t earliest = INT64_MAX;
    Parities sweep_bits;

    bool is_negated() const { return (phase & 2) != 0; }
  };

  /// It starts after so many measurements. Those before a circuit's start have negative numbers.
  BackTracer(uint32_t qubits, size_t parities, int64_t measurements)
      : qubits_(qubits), traits_(parities), measurements_(measurements) {}

  /// How many measurements come before the present moment.
  int64_t measurements() const { return measurements_; }
  void include(uint32_t parity, int64_t measurement) { toggle(results_[measurement], parity); }
  /// The targets of a detector or an observable at the present moment: results, and Paulis.
  void include(uint32_t parity, const Instruction& instruction);
  void multiply(uint32_t parity, uint32_t qubit, Pauli pauli);

  /// Goes to the moment before an instruction that is no loop. It passes over detectors and observables.
  void undo(const Instruction& instruction);
  /// Every qubit starts in its 0 state.
  void undo_start();
  /// Stops following the parities from this one on.
  void forget_from(uint32_t parity);

  const Traits& traits(uint32_t parity) const { return traits_[parity]; }
  /// Sorted by parity.
  std::span<const Factor> factors(uint32_t qubit) const { return qubits_[qubit]; }
  /// By earlier measurement: the parities that a wrong result flips.
  const std::map<int64_t, Parities>& results() const { return results_; }
  /// Toggles in `flipped` the parities that this error would flip now.
  void add_flipped(uint32_t qubit, Pauli error, Parities& flipped) const;

 private:
  void undo_unitary(const Gate& gate, std::span<const Target> group);
  void undo_feedback(const Target& control, const Target& qubit, Pauli pauli);
  void undo_measurement(std::span<const Target> product, Pauli basis);
  void undo_reset(uint32_t qubit, Pauli basis);
  /// Plain qubits among the targets stand for `basis`.
  Parities anticommuting(std::span<const Target> product, Pauli basis) const;
  void multiply(uint32_t parity, std::span<const Target> product, Pauli basis);
  /// Goes back over one result, and gives the parities that hold it.
  Parities take_result();

  std::vector<std::vector<Factor>> qubits_;
  std::vector<Traits> traits_;
  std::map<int64_t, Parities> results_;
  int64_t measurements_;
  std::array<std::vector<Factor>, 2> scratch_;
};

}  // namespace seamgrid::circuit
