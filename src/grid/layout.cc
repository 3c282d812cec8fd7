#include "grid/layout.h"

#include <algorithm>

#include "grid/columns.h"
#include "grid/tune.h"

namespace seamgrid {
namespace {

/// How many rounds a unit looks into the slices beside its own.
constexpr uint32_t kHaloRounds = 4;
/// An edge's partner may end two rounds after it, and must still be in the next slice.
constexpr uint64_t kMinSliceRounds = 2;

}  // namespace

RoundRange own_rounds(const GridShape& shape, BoxIndex box, const Slab& slab) {
  const uint64_t rounds = slab.rounds();
  const uint64_t slices = std::clamp<uint64_t>(rounds / kMinSliceRounds, 1, shape.t);
  const uint64_t slice = box / (shape.x * shape.y);
  const auto start = [&](uint64_t of) { return uint32_t(std::min(of, slices) * rounds / slices); };
  return {start(slice), start(slice + 1)};
}

RoundRange input_rounds(const GridShape& shape, BoxIndex box, const Slab& slab) {
  const RoundRange own = own_rounds(shape, box, slab);
  if (own.size() == 0) return own;
  const uint32_t halo = tune("HT", kHaloRounds);
  return {own.begin - std::min(own.begin, halo), uint32_t(std::min<size_t>(own.end + halo, slab.rounds()))};
}

BoxLayout::BoxLayout(const Model& model, GridShape shape, Cuts cuts)
    : shape_(shape),
      adjacency_(std::make_unique<Adjacency>(model)),
      columns_(std::make_unique<Columns>(*adjacency_, shape, cuts)),
      cuts_edges_(shape.t > 1) {
  for (uint32_t column = 0; column < column_count(); column++)
    cuts_edges_ |= columns_->adjacent(column).size() > 1;
}

BoxLayout::~BoxLayout() = default;

std::vector<BoxIndex> BoxLayout::neighbours(BoxIndex box, Rule rule) const {
  const std::span<const ColumnIndex> adjacent = columns_->adjacent(column_of(box));
  std::vector<ColumnIndex> near(adjacent.begin(), adjacent.end());
  if (rule == Rule::kCorrelated) {
    const std::set<ColumnIndex> partnered = columns_->partnered(column_of(box));
    near.assign(partnered.begin(), partnered.end());
  }
  std::vector<BoxIndex> boxes;
  const uint32_t own_slice = slice_of(box);
  for (uint32_t slice = own_slice - std::min(own_slice, 1U); slice < std::min(own_slice + 2, shape_.t);
       slice++) {
    for (const ColumnIndex column : near) {
      if (const BoxIndex other = slice * column_count() + column; other != box) boxes.push_back(other);
    }
  }
  return boxes;
}

GridShape best_shape(const Model& /*model*/, uint32_t units) {
  return units < 2 ? GridShape{} : GridShape{.x = 2, .t = units / 2};
}

std::vector<BoxIndex> tree_children(BoxIndex box, uint32_t units) {
  std::vector<BoxIndex> children;
  for (BoxIndex child = box * kTreeFanOut + 1; child <= (box + 1) * kTreeFanOut && child < units; child++) {
    children.push_back(child);
  }
  return children;
}

}  // namespace seamgrid
