#pragma once

#include "circuit/circuit.h"
#include "model/model.h"

namespace seamgrid::device {

/// Whether the circuit's noise gives just the model's edges, whatever their chances. Only then does the
/// circuit show whether the model has a perfect round. It compares them in a shot of this length, which
/// `ShotSteps` must take, and which isn't kEndless.
bool has_same_edges(const circuit::Circuit& circuit, const Model& model, Round shot_length);

}  // namespace seamgrid::device
