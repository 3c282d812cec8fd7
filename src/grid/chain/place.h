#pragma once

#include "grid/chain/news.h"
#include "grid/window_part.h"

namespace seamgrid::chain {

/// Where a box lies in its chain. If there are two chains, the two boxes of a slice are *twins*.
struct Place {
  /// A leg's scout has no box of its own, and goes by this.
  static constexpr BoxIndex kScout = kMaxGridUnits;

  Place(const Model& model, const Split& window, BoxIndex box);

  bool is_empty() const { return slice >= slices; }
  bool has_cut(Side side) const {
    return !is_empty() && (side == kEarlier ? own.begin != 0 : slice + 1 != slices);
  }
  /// Its earlier neighbour is the leg before.
  bool takes_transcript() const { return slice == 0 && has_cut(kEarlier); }
  /// Its later neighbour is the scout, which its unit runs too.
  bool hands_transcript() const { return has_scout && slice + 2 == slices; }
  BoxIndex box_of(uint32_t other_slice) const { return other_slice * chains + chain; }
  BoxIndex neighbour(Side side) const { return box_of(side == kEarlier ? slice - 1 : slice + 1); }
  /// Twins halve their rounds.
  RoundRange result(uint32_t of_chain) const {
    return {own.begin + own.size() * of_chain / chains, own.begin + own.size() * (of_chain + 1) / chains};
  }

  uint32_t chains, chain;
  uint32_t slices, slice;
  bool has_scout;  ///< As the last of the slices.
  bool is_thick;   ///< Whether the halo is wide enough for both pairings, which then need no letter.
  uint32_t halo;
  RoundRange own;
  RoundRange input;
};

}  // namespace seamgrid::chain
