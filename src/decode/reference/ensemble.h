#pragma once

#include <set>

#include "decode/reference/half_pass.h"

namespace seamgrid::reference {

/// Edges whose lower ends are in a slab.
using Edges = std::set<SlabEdge>;

/// By part and vertex, after the part's last half-pass.
using Reaches = std::array<std::vector<int64_t>, kPartCount>;

/// What docs/internals/ensemble.md makes of the half-passes' result.
Edges refine(const Model& model, const Slab& slab, const Edges& first_result, const Reaches& reaches,
             const std::function<void()>& check_in);

}  // namespace seamgrid::reference
