#define SG_LANES_AVX2
#include "decode/syndrome_hash/lanes.h"
