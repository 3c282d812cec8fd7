// Temporary: lets pools of one-unit grids link until src/grid has its implementation.
#include "base/error.h"
#include "grid/window_part.h"

namespace seamgrid {
class Adjacency {};
class Columns {};
[[gnu::weak]] BoxLayout::BoxLayout(const Model&, GridShape, Cuts) { throw Error("grids are not built yet"); }
[[gnu::weak]] BoxLayout::~BoxLayout() = default;
[[gnu::weak]] RoundRange own_rounds(const GridShape&, BoxIndex, const Slab&) {
  throw Error("grids are not built yet");
}
[[gnu::weak]] RoundRange input_rounds(const GridShape&, BoxIndex, const Slab&) {
  throw Error("grids are not built yet");
}
[[gnu::weak]] GridShape best_shape(const Model&, uint32_t) { return {}; }
[[gnu::weak]] void GridCounts::add(const GridCounts&) {}
[[gnu::weak]] std::unique_ptr<WindowPart> start_part(const GridWindow&, BoxIndex, RoundsView) {
  return nullptr;
}
}  // namespace seamgrid
