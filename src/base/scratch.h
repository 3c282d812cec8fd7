#pragma once

#include <cstring>
#include <vector>

namespace seamgrid {

/// At least `size` entries of `scratch`, holding anything. It never shrinks, so it is seldom cleared or
/// moved.
template <class T>
T* room_in(std::vector<T>& scratch, size_t size) {
  if (scratch.size() < size) [[unlikely]]
    scratch.resize(size + size / 2);
  return scratch.data();
}

template <class T>
[[gnu::always_inline]] inline T load_unaligned(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
[[gnu::always_inline]] inline void store_unaligned(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

}  // namespace seamgrid
