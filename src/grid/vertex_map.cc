#include "grid/vertex_map.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace seamgrid {

void VertexMap::reserve(uint32_t round, size_t vertices) {
  constexpr size_t kFewestSlots = 64;
  Table& table = rounds_[round];
  const size_t size = std::bit_ceil(std::max(kFewestSlots, vertices * kFullAt + 1));
  if (size <= table.slots.size()) return;
  for (const Slot& slot : std::exchange(table.slots, std::vector<Slot>(size))) {
    if (slot.value != 0) table.slots[table.place(slot.detector)] = slot;
  }
}

}  // namespace seamgrid
