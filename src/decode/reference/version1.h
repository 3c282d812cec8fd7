#pragma once

#include <optional>
#include <vector>

#include "decode/rule.h"
#include "rounds/round_lists.h"

namespace seamgrid::reference {

/// Version 1 of the rules on one slab, for the streams that were stored under it (docs/internals/rule-1.md).
std::optional<std::vector<SlabEdge>> run_version_1(const Model& model, Rule rule, const Slab& slab,
                                                   RoundsView defects);

}  // namespace seamgrid::reference
