#pragma once

#include "rounds/batch.h"

namespace seamgrid {

/// Whether a segment starts here, if the shot is long enough.
inline bool may_start_segment(const Windowing& windowing, const Position& at) {
  return at.round_in_shot == 0 ||
         (windowing.core != 0 && at.round_in_shot % windowing.core == 0 && at.round_in_shot <= at.round);
}

/// Whether a stream that is saved up to `saved` has all that the segment starting at `from` depends on.
inline bool segment_ready(const Windowing& windowing, const Position& from, const Position& saved) {
  if (saved.shot != from.shot) return saved.shot > from.shot;
  return windowing.core != 0 && saved.round >= from.round + windowing.core + windowing.buffer;
}

}  // namespace seamgrid
