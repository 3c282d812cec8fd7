#pragma once

#include <functional>
#include <optional>
#include <span>

#include "decode/reference/slab_graph.h"

namespace seamgrid::reference {

/// An edge's weight in one half-pass, or 0 if it takes no part.
using Weigh = std::function<int64_t(const Link&)>;

/// Pairs, grows and peels, as "A half-pass" of docs/rule.md says. Gives sorted edges, or nothing if a cluster
/// can't finish. `check_in` is called now and then, and may throw. Unless `reaches` is empty, it gets the
/// last reach of each vertex that has one, which for a sleeper is its limit. The `erased` edges are in edge
/// order.
std::optional<std::vector<SlabEdge>> run_half_pass(const SlabGraph& graph, const Weigh& weigh,
                                                   Strides strides, std::span<const Vertex> defects,
                                                   const std::function<void()>& check_in = {},
                                                   std::span<int64_t> reaches = {},
                                                   std::span<const Link> erased = {});

/// Whether an edge, whose round may lie outside the slab, is that of a herald that fired.
using HasFired = std::function<bool(int64_t round, EdgeIndex)>;
/// A part's erased edges that don't leave the slab, in edge order.
std::vector<Link> erased_edges(const SlabGraph& graph, Part part, const HasFired& has_fired);

}  // namespace seamgrid::reference
