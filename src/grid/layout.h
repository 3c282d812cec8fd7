#pragma once

#include <memory>
#include <span>
#include <vector>

#include "decode/rule.h"
#include "grid/shape.h"

namespace seamgrid {

/// A unit's place in one grid: `slice * columns + column`. It also names the unit's box.
using BoxIndex = uint32_t;

/// Rounds of a slab, counted from its `begin`.
struct RoundRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - begin; }
  bool contains(uint32_t round) const { return round - begin < end - begin; }
  /// With so many more on each side, within a slab of `rounds`. It stays empty if it is.
  RoundRange widened(uint32_t by, uint64_t rounds) const {
    if (size() == 0) return *this;
    return {begin - std::min(begin, by), static_cast<uint32_t>(std::min(uint64_t{end} + by, rounds))};
  }
};

/// The rounds in a box. The slices part the slab's rounds, in order; a short slab leaves the last ones empty.
RoundRange own_rounds(const GridShape& shape, BoxIndex box, const Slab& slab);

class Adjacency;
class Columns;

/// How a grid cuts every window of one model. A box is a column, which is a part of space, during a slice,
/// which is a run of rounds. Boxes may be empty. Every process computes the same layout.
class BoxLayout {
 public:
  /// Takes about thirty milliseconds at distance 51.
  BoxLayout(const Model& model, GridShape shape, Cuts cuts = Cuts::kBalanced);
  ~BoxLayout();

  const GridShape& shape() const { return shape_; }
  uint32_t column_count() const { return shape_.x * shape_.y; }
  uint32_t column_of(BoxIndex box) const { return box % column_count(); }
  uint32_t slice_of(BoxIndex box) const { return box / column_count(); }

  RoundRange own_rounds(BoxIndex box, const Slab& slab) const {
    return seamgrid::own_rounds(shape_, box, slab);
  }
  /// Whether an edge or a backer may join two boxes, or they are the same. On a lattice those are the
  /// adjacent ones, diagonals included.
  bool adjoin(BoxIndex a, BoxIndex b) const;

  const Adjacency& adjacency() const { return *adjacency_; }
  const Columns& columns() const { return *columns_; }

 private:
  GridShape shape_;
  std::unique_ptr<const Adjacency> adjacency_;
  std::unique_ptr<const Columns> columns_;
};

// The settle tree. Box 0 is its root.
constexpr uint32_t kTreeFanOut = 8;
inline BoxIndex tree_parent(BoxIndex box) { return (box - 1) / kTreeFanOut; }
std::vector<BoxIndex> tree_children(BoxIndex box, uint32_t units);

}  // namespace seamgrid
