#pragma once

// The macros behind SG_BEGIN_LANES and SG_END_LANES. See lanes.h.

#include <cstdint>

#if defined(SG_LANES_AVX512)
#define SG_LANES_NAMESPACE avx512
#define SG_LANES_TARGET \
  "avx2,bmi,bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq"
#elif defined(SG_LANES_AVX2)
#define SG_LANES_NAMESPACE avx2
#define SG_LANES_TARGET "avx2,bmi,bmi2,popcnt"
#else
#define SG_LANES_NAMESPACE portable
#endif

#define SG_PRAGMA_TEXT(text) _Pragma(#text)
#define SG_PRAGMA(text) SG_PRAGMA_TEXT(text)

#if !defined(SG_LANES_TARGET) || !defined(__x86_64__)
#define SG_PUSH_TARGET
#define SG_POP_TARGET
#elif defined(__clang__)
#define SG_PUSH_TARGET \
  SG_PRAGMA(clang attribute push(__attribute__((target(SG_LANES_TARGET))), apply_to = function))
#define SG_POP_TARGET SG_PRAGMA(clang attribute pop)
#else
#define SG_PUSH_TARGET SG_PRAGMA(GCC push_options) SG_PRAGMA(GCC target SG_LANES_TARGET)
#define SG_POP_TARGET SG_PRAGMA(GCC pop_options)
#endif

// The target's pragma must end its macro, since g++ 14 drops whatever follows it there.
#define SG_BEGIN_LANES                     \
  namespace seamgrid::SG_LANES_NAMESPACE { \
  SG_PUSH_TARGET
#define SG_END_LANES \
  }                  \
  SG_POP_TARGET

#define SG_INLINE __attribute__((always_inline)) inline
/// After a lambda's parameters.
#define SG_INLINE_LAMBDA __attribute__((always_inline))

namespace seamgrid {

constexpr uint32_t kLanes = 16;

}  // namespace seamgrid
