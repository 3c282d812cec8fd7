#pragma once

#include <vector>

#include "grid/adjacency.h"
#include "grid/layout.h"

namespace seamgrid {

using ColumnIndex = uint16_t;

/// Cuts space into `x` by `y` columns, some perhaps empty, and returns the column of each site.
std::vector<ColumnIndex> cut_space(const Adjacency& adjacency, uint32_t x, uint32_t y, Cuts cuts);

}  // namespace seamgrid
