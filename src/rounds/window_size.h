#pragma once

#include "model/model.h"

namespace seamgrid {

/// A node sets room aside for so many windows of each stream.
constexpr uint64_t kReservedWindows = 2;

/// A core and its buffers, or a whole shot of the model's own length.
Round window_rounds(const Model& model);
/// A generous estimate of the code of so many rounds.
uint64_t coded_bytes(const Model& model, Round rounds);

}  // namespace seamgrid
