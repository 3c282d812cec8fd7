#define SG_LANES_AVX512
#include "decode/syndrome_hash/lanes.h"
