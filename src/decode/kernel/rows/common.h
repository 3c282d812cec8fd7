#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/lanes/lanes.h"
#include "decode/kernel/steps.h"

#define SG_BEGIN_KERNEL                           \
  namespace seamgrid::SG_LANES_NAMESPACE::steps { \
  using namespace kernel;                         \
  SG_PUSH_TARGET
#define SG_END_KERNEL SG_END_LANES

SG_BEGIN_KERNEL

/// The compiler's vector operators work on it.
using Row = uint8_t __attribute__((vector_size(16)));

template <class T>
SG_INLINE T load_as(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}
template <class T>
SG_INLINE void store_as(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

SG_INLINE Row least_of(Row a, Row b) { return a < b ? a : b; }

/// The place of the lowest bit, or 64. `std::countr_zero` would branch.
SG_INLINE size_t lowest(uint64_t bits) {
#if defined(SG_LANES_TARGET) && defined(__x86_64__)
  return _tzcnt_u64(bits);
#else
  return __builtin_ctzll(bits | uint64_t{1} << 63) + (bits == 0 ? 1 : 0);
#endif
}

/// The lowest `count` bits, or all. `count` is not 0.
SG_INLINE uint64_t first_bits(size_t count) { return ~uint64_t{0} >> (64 - std::min<size_t>(count, 64)); }

/// The first loads of a `Shape` that has no others, to be held in registers.
template <uint32_t kLoads>
struct HeldShape {
  static constexpr uint32_t loads = kLoads;
  ptrdiff_t offsets[kLoads];
  uint8_t __attribute__((vector_size(32))) shuffles[kLoads];
  const int32_t* steps;

  SG_INLINE explicit HeldShape(const Shape& shape) : steps(shape.steps.data()) {
#pragma GCC unroll 16
    for (uint32_t i = 0; i < kLoads; i++) {
      offsets[i] = shape.offsets[i];
      std::memcpy(&shuffles[i], &shape.shuffles[i], sizeof shuffles[i]);
    }
  }
};

SG_END_KERNEL
