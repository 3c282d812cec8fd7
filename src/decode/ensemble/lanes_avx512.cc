#define SG_LANES_AVX512
#include "decode/ensemble/lanes.h"
