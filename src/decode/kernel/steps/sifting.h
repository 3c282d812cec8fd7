#pragma once

// Picks the items of a list that lie in a range, for a grid's work at its cuts.

#include "decode/kernel/rows/rows.h"

SG_BEGIN_KERNEL

inline size_t keep_within(std::span<const uint32_t> items, uint32_t begin, uint32_t end, uint32_t* kept) {
  size_t size = 0;
  for (size_t i = 0; i < items.size(); i += kLanes) {
    const Vec item = load(&items[i]);
    const Mask is_within = first_lanes(items.size() - i) & ~(item < begin) & (item < end);
    pack(kept + size, is_within, item);
    size += count(is_within);
  }
  return size;
}

inline size_t find_outside(std::span<const uint32_t> items, uint32_t begin, uint32_t end, uint32_t* places) {
  size_t size = 0;
  for (size_t i = 0; i < items.size(); i += kLanes) {
    const Vec item = load(&items[i]);
    const Mask is_outside = first_lanes(items.size() - i) & ((item < begin) | ~(item < end));
    pack(places + size, is_outside, iota() + i);
    size += count(is_outside);
  }
  return size;
}

SG_END_KERNEL
