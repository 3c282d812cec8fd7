#pragma once

#include "base/lanes/lanes.h"
#include "rounds/round_lists.h"

SG_BEGIN_LANES

/// Calls `take(first_round, piece)` for consecutive pieces of `lists`, each of whole rounds and with few
/// enough items for a loop's columns to stay in the first cache.
SG_INLINE void in_pieces(RoundsView lists, const auto& take) {
  constexpr uint32_t kItems = 1024;
  const std::span<const uint32_t> starts = lists.starts;
  for (size_t first = 0, end = 0; first < lists.rounds(); first = end) {
    end = lists.rounds();
    if (starts[end] - starts[first] > kItems + kItems / 2) {
      for (end = first + 1; starts[end] - starts[first] < kItems;) end++;
    }
    take(first, lists.slice(first, end - first));
  }
}

/// Calls `fill(round)`, and then its result with places among `lists.all_items()`, so that it can store a
/// vector of the round's values at each. Later rounds overwrite what passes a round's end, and up to 32 words
/// after the last may change. A loop over those columns then has full vectors, however small the rounds are.
SG_INLINE void spread_rounds(RoundsView lists, const auto& fill) {
  const uint32_t* const starts = lists.starts.data();
  const size_t first = starts[0];
  for (size_t round = 0, rounds = lists.rounds(); round < rounds; round++) {
    const auto store_at = fill(round);
    const size_t end = starts[round + 1] - first;
    size_t i = starts[round] - first;
    do {  // Two at a time, since each end of the loop may be mispredicted.
      store_at(i);
      store_at(i + kLanes);
      i += 2 * kLanes;
    } while (i < end);
  }
}

/// Replaces each of the `size` indices with its item of `table`, whose first item must be readable. Unlike
/// gathers, dozens of these loads can wait for memory at once. Sixteen more words may change.
template <class Item>
SG_INLINE void look_up(const Item* table, uint32_t* indices, size_t size) {
  store(indices + size, 0);
  for (const uint32_t* const end = indices + size; indices < end; indices += 8) {
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; i++) indices[i] = table[indices[i]];
  }
}

SG_END_LANES
