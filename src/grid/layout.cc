#include "grid/layout.h"

#include <algorithm>

#include "grid/columns.h"

namespace seamgrid {
namespace {

/// So that a round is next to at most one other slice.
constexpr uint64_t kMinSliceRounds = 2;

}  // namespace

RoundRange own_rounds(const GridShape& shape, BoxIndex box, const Slab& slab) {
  const uint64_t rounds = slab.rounds();
  const uint64_t slices = std::clamp<uint64_t>(rounds / kMinSliceRounds, 1, shape.t);
  const uint64_t slice = box / (shape.x * shape.y);
  const auto start = [&](uint64_t of) { return uint32_t(std::min(of, slices) * rounds / slices); };
  return {start(slice), start(slice + 1)};
}

BoxLayout::BoxLayout(const Model& model, GridShape shape, Cuts cuts)
    : shape_(shape),
      adjacency_(std::make_unique<Adjacency>(model)),
      columns_(std::make_unique<Columns>(*adjacency_, shape, cuts)) {}

BoxLayout::~BoxLayout() = default;

bool BoxLayout::adjoin(BoxIndex a, BoxIndex b) const {
  return slice_of(a) + 1 - slice_of(b) <= 2 &&
         std::ranges::binary_search(columns_->adjacent(column_of(a)), column_of(b));
}

std::vector<BoxIndex> tree_children(BoxIndex box, uint32_t units) {
  std::vector<BoxIndex> children;
  for (BoxIndex child = box * kTreeFanOut + 1; child <= (box + 1) * kTreeFanOut && child < units; child++) {
    children.push_back(child);
  }
  return children;
}

}  // namespace seamgrid
