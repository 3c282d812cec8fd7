#pragma once

#include "device/core.h"

namespace seamgrid::device {

/// For the shots of one circuit, whose model says which observables each edge flips.
std::unique_ptr<Interpreter> make_circuit_interpreter(const Model& model);

}  // namespace seamgrid::device
