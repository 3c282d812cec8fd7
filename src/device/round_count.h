#pragma once

// Whether "a round" has one meaning for a circuit, which is then its model's. It lists what has
// one, and doubts all else. journal/decisions/shot-lengths.md has the reasons.

#include <string>

#include "circuit/circuit.h"
#include "model/model.h"

namespace seamgrid::device {

/// Says why a count of the circuit's rounds may differ from the model's. It is empty if the circuit measures
/// each of its checks once for each of the model's rounds, with noise in as many places, and its detectors
/// otherwise name only a readout of single qubits. Any loop must have one round in a pass, and any
/// coordinates must give the model its rounds.
std::string doubt_about_rounds(const circuit::Circuit& circuit, const Model& model);

}  // namespace seamgrid::device
