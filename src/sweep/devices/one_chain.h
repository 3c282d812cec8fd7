#pragma once

#include "model/model.h"

namespace seamgrid {

/// Whether a shot's edges form one line between two boundaries, as those of a repetition code with one layer
/// of noise do. Such a model has no length but its distance.
bool is_one_chain(const Model& model);

}  // namespace seamgrid
