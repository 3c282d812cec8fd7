#define SG_LANES_AVX2
#include "decode/ensemble/lanes.h"
