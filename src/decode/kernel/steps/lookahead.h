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

SG_END_KERNEL
