#pragma once

#include "model/model.h"

namespace seamgrid {

/// The windows that docs/models.md derives from the graph, whatever the model has now.
Windowing default_windowing(const Model& model);

/// Throws `Error` if the model's windows are malformed, or a junction could be left with no correction.
void check_windowing(const Model& model);

}  // namespace seamgrid
