#pragma once

#include <vector>

#include "grid/layout.h"

namespace seamgrid {

/// Once a grid has settled, its edges still need sorting, checking and encoding. So that no step is serial,
/// each slice's rounds are shared among some of its boxes, the finishers. All rounds count from the
/// window's.
class Finishers {
 public:
  Finishers(const GridShape& shape, const Slab& window);

  /// The rounds that a box finishes. In the order of the boxes they part the window.
  RoundRange rounds(BoxIndex box) const { return finished_[box]; }
  /// The rounds whose edges it needs for that: those, and the one before.
  RoundRange needs(BoxIndex box) const;
  /// Whether `from` owns any round that `to` needs. It then sends `to` one message, even an empty one.
  bool feeds(BoxIndex from, BoxIndex to) const;

 private:
  std::vector<RoundRange> own_;       ///< By box.
  std::vector<RoundRange> finished_;  ///< By box.
};

}  // namespace seamgrid
