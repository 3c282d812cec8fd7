#pragma once

#include "decode/rule.h"
#include "rounds/batch.h"

namespace seamgrid {

/// The rounds of a shot whose corrections one window completes: its core, and the junction before that.
struct Segment {
  Round begin = 0;  ///< A junction, unless it is 0.
  Round end = 0;
  Slab window;  ///< The core and its buffers. Nothing later than this is needed.
  SG_FIELDS(begin, end, window)
  bool operator==(const Segment&) const = default;

  bool has_junction() const { return begin != 0; }
  Round core_begin() const { return has_junction() ? begin + 1 : 0; }
  Slab junction() const { return {window.shot_length, begin, begin + 1, Sides::kClosed}; }
};

/// The segment that starts at round `begin` of a shot: 0, or the `end` of another. For an endless shot it is
/// final once all of its window's rounds exist; until then, ask again when the length is declared.
Segment segment_at(const Windowing& windowing, Round shot_length, Round begin);

/// What is left of a segment when its shot is sealed after `rounds` rounds, which is above `segment.begin`.
Segment cut_short(Segment segment, Round rounds);

/// The first round of the stream that the corrections from `cursor` on depend on. `cursor` starts a segment.
Round first_needed_round(const Windowing& windowing, const Position& cursor);

}  // namespace seamgrid
