#pragma once
#include "grid/layout.h"
namespace seamgrid {
RoundRange own_rounds(const GridShape& shape, BoxIndex box, const Slab& slab);
RoundRange input_rounds(const GridShape& shape, BoxIndex box, const Slab& slab);
}  // namespace seamgrid
