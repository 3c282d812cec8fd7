#pragma once

#include "circuit/circuit.h"

namespace seamgrid::circuit {

/// Of Paulis on a channel's first and second qubit, which aren't both 0.
inline double chance_of(const Instruction& channel, Pauli first, Pauli second) {
  const std::span<const double> given = channel.arguments;
  const Gate& gate = *channel.gate;
  const size_t cases = gate.arity == 2 ? 15 : 3;
  if (given.size() == 1) return gate.basis == 0 ? given[0] / cases : gate.basis == first ? given[0] : 0;
  constexpr std::array<size_t, 4> kStimsOrder{0, 1, 3, 2};
  const size_t place = gate.arity == 2 ? 4 * kStimsOrder[first] + kStimsOrder[second] : kStimsOrder[first];
  return given.size() < cases ? 0 : given.last(cases)[place - 1];
}

}  // namespace seamgrid::circuit
