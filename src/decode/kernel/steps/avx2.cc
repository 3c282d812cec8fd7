#define SG_LANES_AVX2
#include "decode/kernel/steps/all.h"
