#pragma once

#include "decode/reference/half_pass.h"

namespace seamgrid::reference {

/// `run_half_pass`, for a model whose half-passes match. Only the matcher defines which of several lightest
/// results it is, so this runs the fast path's, on a graph and weights of its own. It checks that the result
/// weighs what the regions' radii prove to be the least.
std::optional<std::vector<SlabEdge>> match_half_pass(const SlabGraph& graph, const Weigh& weigh,
                                                     std::span<const Vertex> defects,
                                                     const std::function<void()>& check_in,
                                                     std::span<int64_t> reaches, bool has_free_edges);

}  // namespace seamgrid::reference
