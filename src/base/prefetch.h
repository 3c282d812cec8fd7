#pragma once

#include <cstddef>
#include <cstdint>

namespace seamgrid {

/// Starts to bring these bytes into the processor's cache. They needn't exist.
inline void prefetch_bytes(const void* start, size_t size) {
  constexpr uintptr_t kLine = 64;
  const auto first = reinterpret_cast<uintptr_t>(start);
  for (uintptr_t line = first & ~(kLine - 1); first != 0 && line < first + size; line += kLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
    asm volatile("");  // Or GCC takes a function that only prefetches for one without effect, and drops it.
  }
}

/// It may be null.
template <class T>
void prefetch_object(const T* object) {
  prefetch_bytes(object, sizeof(T));
}

}  // namespace seamgrid
