#pragma once

#include <memory>

#include "grid/stage.h"

namespace seamgrid {

/// The stage between the two passes of the `correlated` rule. In one exchange, neighbours tell each other
/// their edges of the first pass, which are far fewer than those edges' partners. `lowered` then has the
/// partners with an end in the box, some perhaps more than once, and most of those in its halo.
std::unique_ptr<Stage> start_lowering(const Box& box, std::span<const SlabEdge> first_pass,
                                      std::vector<LoweredEdge>& lowered);

}  // namespace seamgrid
