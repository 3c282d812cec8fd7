#define SG_LANES_AVX512
#include "decode/kernel/steps/all.h"
