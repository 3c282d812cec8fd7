#include "pool/unit/finishers.h"

#include <algorithm>

namespace seamgrid::pool {

Finishers::Finishers(const GridShape& shape, const Segment& segment)
    : segment_begin_(segment.begin - segment.window.begin) {
  // Every box of a slice writes to each of its finishers, so wide slices use only some.
  constexpr uint32_t kMaxPerSlice = 8;
  const uint32_t columns = shape.x * shape.y;
  const uint32_t per_slice = std::min(columns, kMaxPerSlice);
  const uint32_t segment_end = segment.end - segment.window.begin;
  for (BoxIndex box = 0; box < shape.units(); box++) {
    const RoundRange own = own_.emplace_back(own_rounds(shape, box, segment.window));
    const uint32_t begin = std::clamp(own.begin, segment_begin_, segment_end);
    const uint64_t size = std::clamp(own.end, segment_begin_, segment_end) - begin;
    const auto cut = [&](uint32_t column) {
      return static_cast<uint32_t>(begin + size * std::min(column, per_slice) / per_slice);
    };
    finished_.push_back({cut(box % columns), cut(box % columns + 1)});
  }
}

RoundRange Finishers::needs(BoxIndex box) const {
  RoundRange range = finished_[box];
  if (range.size() != 0 && range.begin != segment_begin_) range.begin--;
  return range;
}

bool Finishers::feeds(BoxIndex from, BoxIndex to) const {
  const RoundRange needed = needs(to);
  return std::max(needed.begin, own_[from].begin) < std::min(needed.end, own_[from].end);
}

}  // namespace seamgrid::pool
