#define SG_LANES_AVX512
#include "rounds/samples/bits_lanes.h"
