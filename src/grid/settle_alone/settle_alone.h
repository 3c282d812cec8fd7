#pragma once

// Settle-alone cuts space too. Each unit grows its own box to the end, and neighbours then swap what they
// know of the clusters on their border until they agree. That takes few exchanges, so it can span machines.

#include "grid/window_part.h"

namespace seamgrid {

std::unique_ptr<WindowPart> start_settle_alone(const GridWindow& window, BoxIndex box, RoundsView defects,
                                               kernel::State& state);

}  // namespace seamgrid
