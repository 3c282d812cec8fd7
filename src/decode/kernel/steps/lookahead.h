#pragma once

#include "decode/kernel/rows/rows.h"

SG_BEGIN_KERNEL

/// For a loop over a list of positions that is roughly in order. The processor's own prefetcher doesn't
/// follow such a sweep, and too few of its loads miss for them to overlap. So in a batch that has outgrown
/// the cache, this fetches the bytes of later items.
class Lookahead {
 public:
  /// An item is at `bytes + (item >> shift)`.
  SG_INLINE Lookahead(const State& state, const uint8_t* bytes, uint32_t shift = 0)
      : bytes_(state.positions() > kCachedPositions ? bytes : nullptr), shift_(shift) {}

  /// Call it for every sixteenth item.
  SG_INLINE void operator()(const uint32_t* item) const {
    if (bytes_ == nullptr) return;
#pragma GCC unroll 16
    for (size_t i = kItemsAhead; i < kItemsAhead + 16; i++) __builtin_prefetch(bytes_ + (item[i] >> shift_));
  }

  /// Calls `take` with each place in the list.
  SG_INLINE void for_each(const uint32_t* items, size_t size, const auto& take) const {
    size_t i = 0;
    for (; bytes_ != nullptr && i + 16 <= size; i += 16) {
      (*this)(items + i);
#pragma GCC unroll 4
      for (size_t j = i; j < i + 16; j++) take(j);
    }
#pragma GCC unroll 4
    for (; i < size; i++) take(i);
  }

 private:
  static constexpr size_t kCachedPositions = 1 << 20;
  static constexpr size_t kItemsAhead = 96;
  static_assert(kItemsAhead + 16 <= Column::kSlack);

  const uint8_t* bytes_;
  uint32_t shift_;
};

// Stores leave the core in order, so one that misses the first cache holds up all that follow. Loads and
// prefetches overlap their misses.

/// For a loop that stores the cell and the label at each of a list's positions.
SG_INLINE void fetch_later_row(const uint32_t* position, const uint8_t* cells, const auto* labels) {
  constexpr size_t kRowsAhead = 16;
  __builtin_prefetch(labels + position[kRowsAhead], 1);
  __builtin_prefetch(cells + position[kRowsAhead], 1);
}

/// Before so many items are stored in each column.
SG_INLINE void fetch_columns(size_t items, const auto*... columns) {
  for (size_t i = 0; i < items + kLanes; i += kLanes) (__builtin_prefetch(columns + i, 1), ...);
}

/// For each turn of a loop that appends up to a vector to each column, given their ends.
SG_INLINE void fetch_past(const auto*... ends) {
  (__builtin_prefetch(reinterpret_cast<const uint8_t*>(ends) + 256, 1), ...);
}

SG_END_KERNEL
