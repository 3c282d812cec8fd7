#include "grid/settle_alone/finishers.h"

#include <algorithm>

namespace seamgrid {

Finishers::Finishers(const GridShape& shape, const Slab& window) {
  // Every box of a slice writes to each of its finishers, so wide slices use only some.
  constexpr uint32_t kMaxPerSlice = 8;
  const uint32_t columns = shape.x * shape.y;
  const uint32_t per_slice = std::min(columns, kMaxPerSlice);
  for (BoxIndex box = 0; box < shape.units(); box++) {
    const RoundRange own = own_.emplace_back(own_rounds(shape, box, window));
    const auto cut = [&](uint32_t column) {
      return static_cast<uint32_t>(own.begin +
                                   uint64_t{own.size()} * std::min(column, per_slice) / per_slice);
    };
    finished_.push_back({cut(box % columns), cut(box % columns + 1)});
  }
}

RoundRange Finishers::needs(BoxIndex box) const {
  RoundRange range = finished_[box];
  if (range.size() != 0 && range.begin != 0) range.begin--;
  return range;
}

bool Finishers::feeds(BoxIndex from, BoxIndex to) const {
  const RoundRange needed = needs(to);
  return std::max(needed.begin, own_[from].begin) < std::min(needed.end, own_[from].end);
}

}  // namespace seamgrid
