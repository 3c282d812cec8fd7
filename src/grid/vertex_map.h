#pragma once

#include <vector>

#include "decode/kernel.h"

namespace seamgrid {

/// A number for each vertex of a window, 0 at first. Each round is a small hash table: an array over the
/// vertices would push the kernel's memory out of the cache.
class VertexMap {
 public:
  explicit VertexMap(size_t rounds) : rounds_(rounds) {}

  /// 0 for the boundary too.
  uint32_t operator[](SlabVertex vertex) const {
    if (vertex.round >= rounds_.size()) return 0;
    const Table& table = rounds_[vertex.round];
    return table.slots.empty() ? 0 : table.slots[table.place(vertex.detector)].value;
  }

  /// `value` is not 0.
  void set(SlabVertex vertex, uint32_t value) {
    Table& table = rounds_[vertex.round];
    if (table.used * kFullAt >= table.slots.size()) reserve(vertex.round, table.used + 1);
    Slot& slot = table.slots[table.place(vertex.detector)];
    table.used += slot.value == 0;
    slot = {vertex.detector, value};
  }

  void reserve(uint32_t round, size_t vertices);

 private:
  /// Slots for each vertex. Most searches are for vertices that are absent, and should end at once.
  static constexpr size_t kFullAt = 3;
  struct Slot {
    DetectorIndex detector = 0;
    uint32_t value = 0;
  };
  struct Table {
    std::vector<Slot> slots;  ///< A power of two, or none.
    size_t used = 0;

    /// The detector's slot, or the free one that it would get.
    size_t place(DetectorIndex detector) const {
      size_t at = uint64_t{detector * 0x9e3779b1U} * slots.size() >> 32;
      while (slots[at].value != 0 && slots[at].detector != detector) at = (at + 1) & (slots.size() - 1);
      return at;
    }
  };

  std::vector<Table> rounds_;
};

}  // namespace seamgrid
