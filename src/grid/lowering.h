#pragma once

#include <memory>

#include "grid/stage.h"

namespace seamgrid {

/// The stage between the two passes of the `correlated` rule: one exchange, which tells each unit of the
/// lowered edges with an end in its box. They are added to `lowered`, some perhaps more than once.
std::unique_ptr<Stage> start_lowering(const Box& box, std::span<const SlabEdge> first_pass,
                                      std::vector<LoweredEdge>& lowered);

}  // namespace seamgrid
