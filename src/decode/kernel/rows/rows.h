#pragma once

// What the kernel's steps need beyond base/lanes, for each instruction set: vectors of whole rows, a byte a
// lane. rows/portable.h says what each operation does.

#if defined(SG_LANES_AVX512) && defined(__x86_64__)
#include "decode/kernel/rows/avx512.h"
#elif defined(SG_LANES_AVX2) && defined(__x86_64__)
#include "decode/kernel/rows/avx2.h"
#else
#include "decode/kernel/rows/portable.h"
#endif
