#pragma once

#include "model/model.h"

namespace seamgrid {

/// Whether a stored model of an older version came from the same circuit as one compiled today: they have the
/// same rounds, edges and observables, and the same noise to one part in a thousand. Their windows may
/// differ.
bool is_same_circuit(const Model& stored, const Model& compiled);
/// The same for models that cut the circuit's detectors into different rounds.
bool is_same_circuit_in_other_rounds(const Model& stored, const Model& compiled);

}  // namespace seamgrid
