#pragma once

#include <string_view>

#include "noise/circuit_noise.h"

namespace seamgrid {

/// Cuts the text of a circuit's exact noise (noise_text.h) into the rounds of that circuit's model, without
/// unrolling the loop that the model folds. The result suits at least `model.source_length()`. Throws `Error`
/// past a limit.
CircuitNoise compile_noise(std::string_view text, const Model& model);

}  // namespace seamgrid
