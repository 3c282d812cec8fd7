#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "grid/adjacency.h"
#include "grid/layout.h"

namespace seamgrid {

using ColumnIndex = uint16_t;

/// Edges and their backers join a column to at most this many, itself included, so that a box's neighbours in
/// three slices fit in a word. A graph that would exceed it is cut into fewer columns.
constexpr uint32_t kMaxAdjacentColumns = 21;

/// What a unit looks up about a site. Bit i of each is for `Columns::adjacent(column)[i]`.
struct SiteColumns {
  uint32_t meeting = 0;  ///< It is in the column, or one edge away.
  uint32_t knowing = 0;  ///< It is in the column or its halo.
  uint32_t wanting = 0;  ///< An edge that starts here may change how the halo's defects pair.
};

/// The parts of space that a grid's boxes have, and how they adjoin.
class Columns {
 public:
  Columns(const Adjacency& adjacency, const GridShape& shape, Cuts cuts);

  ColumnIndex of(Site site) const { return column_[site]; }
  /// The columns that edges or their backers join to this one, and itself. Sorted.
  std::span<const ColumnIndex> adjacent(ColumnIndex column) const { return entries_[column].adjacent; }
  /// By site. Built on first use, as a unit may never own most columns.
  std::span<const SiteColumns> tables(ColumnIndex column) const;

 private:
  struct Entry {
    std::vector<ColumnIndex> adjacent;
    std::once_flag built;
    std::vector<SiteColumns> tables;
  };
  void build_tables(ColumnIndex column) const;

  const Adjacency& adjacency_;
  std::vector<ColumnIndex> column_;  ///< By site.
  mutable std::vector<Entry> entries_;
};

}  // namespace seamgrid
