#pragma once

// A node or a client visits hundreds of streams in turn, and finds each out of the cache. A miss that the
// next load must wait for takes 200 ns or more, and one of many at once about 10. So whoever is about to use
// a stream's state fetches all of it first. journal/decisions/cold-streams.md has the figures.

#include <cstddef>
#include <cstdint>

namespace seamgrid {

constexpr size_t kCacheLineBytes = 64;

inline void prefetch_line(uintptr_t address) {
  __builtin_prefetch(reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
  asm volatile("");  // Or GCC takes a function that only prefetches for one without effect, and drops it.
}

/// Starts to bring these bytes into the processor's cache. They needn't exist. No branch depends on where
/// they are, so the processor goes on while it waits to know that.
inline void prefetch_bytes(const void* start, size_t size) {
  const auto first = reinterpret_cast<uintptr_t>(start);
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) prefetch_line(first + offset);
  if (size > 1) prefetch_line(first + size - 1);
}

/// It may be null.
template <class T>
void prefetch_object(const T* object) {
  if (object != nullptr) prefetch_bytes(object, sizeof(T));
}

/// Fetches these bytes, and the start of all that they seem to point to on the heap: the insides of
/// containers, counts of owners, and closures. They are only looked at for hints, so they may be padding, or
/// be changing on another thread.
[[gnu::no_sanitize_address, gnu::no_sanitize_thread]] inline void prefetch_with_parts(const void* start,
                                                                                      size_t size) {
  constexpr int kBitsOfAHeap = 38;
  const auto first = reinterpret_cast<uintptr_t>(start);
  if (start == nullptr) return;
  prefetch_bytes(start, size);
  using Word [[gnu::may_alias]] = uintptr_t;
  for (size_t i = 0; i < size / sizeof(Word); i++) {
    const uintptr_t word = __atomic_load_n(static_cast<const Word*>(start) + i, __ATOMIC_RELAXED);
    const uintptr_t is_near =
        -uintptr_t{(word - first + (uintptr_t{1} << kBitsOfAHeap)) >> (kBitsOfAHeap + 1) == 0};
    const uintptr_t part = first + ((word - first) & is_near);
    prefetch_line(part);
    prefetch_line(part + kCacheLineBytes);
  }
}

/// It may be null.
template <class T>
void prefetch_with_parts(const T* object) {
  prefetch_with_parts(object, sizeof(T));
}

}  // namespace seamgrid
