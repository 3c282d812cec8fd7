#pragma once

#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "grid/cuts.h"

namespace seamgrid {

/// An edge joins a column to at most this many, itself included, so that a box's neighbours in three slices
/// fit in a word. A graph that would exceed it is cut into fewer columns.
constexpr uint32_t kMaxAdjacentColumns = 21;

/// What a unit looks up about its column, for each site.
struct ColumnTables {
  /// By site. Bit i says that the site is in `Columns::adjacent(column)[i]`, or is one edge away from it.
  std::vector<uint32_t> meets;
  /// By site: 1 in the column and its halo.
  std::vector<uint8_t> in_halo;
  /// The same, as `GrowLimits::inside`. Empty if no edge leaves the halo.
  std::vector<std::span<const uint8_t>> fence;
};

/// The parts of space that a grid's boxes have, and how they adjoin.
class Columns {
 public:
  Columns(const Adjacency& adjacency, const GridShape& shape, Cuts cuts);

  ColumnIndex of(Site site) const { return column_[site]; }
  /// The columns that edges join to this one, and itself. Sorted.
  std::span<const ColumnIndex> adjacent(ColumnIndex column) const { return adjacent_[column]; }
  /// Those, and the columns where its edges have partners or are partners.
  std::set<ColumnIndex> partnered(ColumnIndex column) const;
  /// Built on first use, as a unit may never own most columns.
  const ColumnTables& tables(ColumnIndex column) const;

 private:
  struct LazyTables {
    std::once_flag built;
    ColumnTables tables;
  };
  /// Returns the most columns that one is adjacent to.
  size_t find_adjacent();
  void find_partnered() const;
  ColumnTables build_tables(ColumnIndex column) const;

  const Adjacency& adjacency_;
  std::vector<ColumnIndex> column_;  ///< By site.
  std::vector<std::vector<ColumnIndex>> adjacent_;
  mutable std::vector<LazyTables> tables_;
  mutable std::once_flag found_partnered_;
  mutable std::vector<bool> partnered_;  ///< By pair of columns.
};

}  // namespace seamgrid
