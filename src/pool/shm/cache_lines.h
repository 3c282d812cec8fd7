#pragma once

#include "base/bytes.h"

namespace seamgrid::pool {

constexpr size_t kCacheLine = 64;

/// Starts fetching bytes that another core wrote, so that their misses overlap.
inline void fetch_for_reading(ByteView bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at]);
}

/// Starts taking a line back from the caches of the cores that read it. Stores leave a core in order, so
/// their own misses hardly overlap.
inline void fetch_for_writing(const void* line) {
#ifdef __x86_64__
  // The compiler would fetch it for reading, unless the whole program were built for newer processors.
  asm volatile("prefetchw (%0)" : : "r"(line));
#else
  __builtin_prefetch(line, 1);
#endif
}

inline void fetch_for_writing(ByteView bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) fetch_for_writing(&bytes[at]);
}

}  // namespace seamgrid::pool
