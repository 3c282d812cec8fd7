#include "pool/shm/file_space.h"

#include <algorithm>

namespace seamgrid::pool {

uint64_t FileSpace::take(uint64_t size) {
  const auto gap =
      std::ranges::find_if(free_, [&](const auto& each) { return each.second - each.first >= size; });
  const auto [start, end] = *gap;
  free_.erase(gap);
  if (start + size != end) free_.emplace(start + size, end);
  return start;
}

void FileSpace::give_back(uint64_t offset, uint64_t size) {
  uint64_t end = offset + size;
  if (const auto after = free_.extract(end)) end = after.mapped();
  const auto next = free_.upper_bound(offset);
  const bool joins_the_last = next != free_.begin() && std::prev(next)->second == offset;
  (joins_the_last ? std::prev(next)->second : free_[offset]) = end;
}

}  // namespace seamgrid::pool
