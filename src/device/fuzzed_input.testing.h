#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "base/error.h"
#include "circuit/circuit.h"

namespace seamgrid {

/// Throws `Error` for a circuit that would slow the fuzzer down.
inline circuit::Circuit parse_small_circuit(std::string_view text) {
  circuit::Circuit parsed = circuit::parse_circuit(text, "fuzz");
  if (parsed.counts.size > 20'000 || std::max({parsed.qubits, parsed.observables, parsed.sweep_bits}) > 1000)
    throw Error("too large");
  return parsed;
}

/// A byte each, and mostly 0.
inline Bytes sparse_bits(FuzzedDataProvider& input, size_t count) {
  Bytes bits(count);
  for (uint8_t& bit : bits) bit = input.ConsumeIntegral<uint8_t>() % 16 == 1 ? 1 : 0;
  return bits;
}

}  // namespace seamgrid
