#pragma once

#include "base/bytes.h"

namespace seamgrid::pool {

constexpr size_t kCacheLine = 64;

/// Starts fetching bytes that another core wrote, so that their misses overlap.
inline void fetch_for_reading(ByteView bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at]);
}

/// Starts taking bytes back from the caches of the cores that read them.
inline void fetch_for_writing(ByteView bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) {
#ifdef __x86_64__
    // The compiler would fetch them for reading, unless the whole program were built for newer processors.
    asm volatile("prefetchw (%0)" : : "r"(&bytes[at]));
#else
    __builtin_prefetch(&bytes[at], 1);
#endif
  }
}

}  // namespace seamgrid::pool
