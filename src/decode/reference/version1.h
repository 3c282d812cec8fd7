#pragma once

#include <optional>

#include "decode/reference/slab_graph.h"

namespace seamgrid::reference {

/// Version 1 of the rules on one slab, for the streams that were stored under it (docs/rule-1.md).
std::optional<std::vector<SlabEdge>> run_version_1(const SlabGraph& graph, Rule rule, RoundsView defects);

}  // namespace seamgrid::reference
