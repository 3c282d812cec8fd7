#pragma once

#include <memory>

#include "grid/stage.h"

namespace seamgrid {

/// A pass in which each unit decodes its box and a halo alone, on the kernel, and neighbours then trade the
/// clusters on their borders until they agree. Fills `result` when its last phase ends.
std::unique_ptr<Stage> start_settle_alone(const PassInput& input, PassResult& result);

}  // namespace seamgrid
