#pragma once

#include "device/core.h"

namespace seamgrid::device {

/// For the shots of one circuit, whose model says which observables each edge flips.
/// See `lengths_that_move_recs`. It `has_choices` if soft readout may change that (edge_choice.h).
std::unique_ptr<Interpreter> make_circuit_interpreter(const Model& model,
                                                      std::function<bool(Round)> moves_recs,
                                                      bool has_choices);

/// Throws `Error` if only a device can predict a stream's observables, since its notes choose some edges'.
/// The `cursor_state` may be anyone's.
void check_edges_suffice(const Model& model, ByteView cursor_state);
/// Throws the same if one of a soft stream's notes makes such a choice. A device of release 0.4.0 shows it in
/// no other way.
void check_makes_no_choice(std::span<const Blob> notes);

}  // namespace seamgrid::device
