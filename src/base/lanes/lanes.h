#pragma once

// Vectors of sixteen 32-bit lanes, for code that is written once and compiled for each instruction set.
//
// Such code sits in headers, between SG_BEGIN_LANES and SG_END_LANES and after all of their includes. One
// source file for each instruction set defines SG_LANES_AVX512, SG_LANES_AVX2 or neither, and includes them.
// Each copy gets a namespace of its own, and only what is between the two macros gets the instructions, so
// the linker can't hand a shared inline function to a processor that lacks them.
// lanes/portable.h says what each operation does.

#if defined(SG_LANES_AVX512) && defined(__x86_64__)
#include "base/lanes/avx512.h"
#elif defined(SG_LANES_AVX2) && defined(__x86_64__)
#include "base/lanes/avx2.h"
#else
#include "base/lanes/portable.h"
#endif
