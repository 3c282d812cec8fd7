#pragma once

#include <cstddef>

namespace seamgrid {

/// See journal/decisions/cells.md and journal/decisions/racks.md.
struct PlacementPolicy {
  /// Cells smaller than this are paired as neighbours.
  static constexpr size_t kLeastNeighbours = 5;
  /// So many of the following cells share the place of a node that is lost. Without racks it is one, which
  /// takes fewest links. Racks rule out most of a cell, whose one or two other machines would get it all.
  static constexpr size_t kStandInCells = 4;
  /// That one node has under way. Each copies a stream's unread rounds, and perhaps its model, beside the
  /// running streams.
  static constexpr size_t kMostMoves = 4;

  /// A stream that has just opened shows in no reported load, so each counts as this much of a cell.
  static constexpr double kLoadOfStream = 1.0 / 2000;
  /// A client gets a further cell once its own hold this many times the streams of that one, and this many
  /// more,
  static constexpr double kToleratedRatio = 1.1;
  static constexpr double kToleratedStreams = 100;
  /// or have this load and more streams.
  static constexpr double kHighLoad = 0.8;
  static_assert(kToleratedRatio > 1 && kToleratedStreams * kLoadOfStream < 1 - kHighLoad);
};

}  // namespace seamgrid
