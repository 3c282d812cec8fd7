#pragma once

#include <memory>

#include "grid/stage.h"

namespace seamgrid {

/// A pass in which all units take each tick together, and then choose and peel the forest together. Fills
/// `result` when its last phase ends.
std::unique_ptr<Stage> start_lock_step(const PassInput& input, PassResult& result);

}  // namespace seamgrid
