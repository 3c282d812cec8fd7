#pragma once

#include <vector>

#include "decode/matching/rows.h"

namespace seamgrid::matching {

/// Pairs the defects that edges of weight 0 connect, and appends the names of the edges that it takes.
/// Returns the others: the first of each odd set. That changes no least weight, and spares the matcher a
/// nested blossom for each pair.
std::vector<Vertex> pair_by_free_edges(Graph& graph, std::span<const Vertex> defects,
                                       std::vector<uint32_t>& edges);

}  // namespace seamgrid::matching
