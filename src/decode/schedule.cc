#include "decode/schedule.h"

#include <algorithm>

namespace seamgrid {

Segment segment_at(const Windowing& windowing, Round shot_length, Round begin) {
  const Round reach = begin + windowing.core + windowing.buffer;
  const bool last = windowing.core == 0 || (shot_length != kEndless && reach >= shot_length);
  Segment segment{.begin = begin, .end = last ? shot_length : begin + windowing.core};
  segment.window = {.shot_length = shot_length,
                    .begin = segment.core_begin() - std::min<Round>(segment.core_begin(), windowing.buffer),
                    .end = last ? shot_length : reach};
  return segment;
}

Segment cut_short(Segment segment, Round rounds) {
  segment.end = std::min(segment.end, rounds);
  segment.window.end = std::min(segment.window.end, rounds);
  return segment;
}

Round first_needed_round(const Windowing& windowing, const Position& cursor) {
  if (cursor.round_in_shot == 0) return cursor.round;
  const Segment before = segment_at(windowing, kEndless, cursor.round_in_shot - windowing.core);
  return cursor.round - (cursor.round_in_shot - before.window.begin);
}

}  // namespace seamgrid
