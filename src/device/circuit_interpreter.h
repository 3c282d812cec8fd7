#pragma once

#include "device/core.h"

namespace seamgrid::device {

/// For the shots of one circuit, whose model says which observables each edge flips.
/// See `lengths_that_move_recs`.
std::unique_ptr<Interpreter> make_circuit_interpreter(const Model& model,
                                                      std::function<bool(Round)> moves_recs);

}  // namespace seamgrid::device
