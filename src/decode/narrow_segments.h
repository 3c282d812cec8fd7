#pragma once

#include "decode/schedule.h"
#include "model/revised.h"
#include "rounds/steering.h"

namespace seamgrid {

/// What a segment is decoded as: itself, unless it is widened and its window has no `shifts`.
inline std::vector<Segment> narrow_segments(const Model& model, const Segment& wide, Shifts shifts) {
  const Windowing narrow = narrow_windowing(model);
  if (narrow == model.windowing() || !std::ranges::all_of(shifts, std::ranges::empty)) return {wide};
  // Shots are decoded together only if each is one narrow segment.
  if (wide.window.shot_length != kEndless && wide.end > wide.window.shot_length) return {wide};
  std::vector<Segment> segments;
  for (Round begin = wide.begin; begin < wide.end; begin = segments.back().end)
    segments.push_back(cut_short(segment_at(narrow, wide.window.shot_length, begin), wide.window.end));
  return segments;
}

}  // namespace seamgrid
