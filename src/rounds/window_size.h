#pragma once

#include "model/model.h"

namespace seamgrid {

/// A node sets room aside for so many windows of each stream.
constexpr uint64_t kReservedWindows = 2;

/// A core and its buffers, or a whole shot of the model's own length.
Round window_rounds(const Model& model);
/// A generous estimate of the code of so many rounds.
uint64_t coded_bytes(const Model& model, Round rounds);
/// The room for each reserved window. One that was stretched to hold a long soft shot gets no more for that:
/// like any shot that is decoded whole, it may outgrow its room (node/admission.h).
uint64_t reserved_window_bytes(const Model& model);

}  // namespace seamgrid
