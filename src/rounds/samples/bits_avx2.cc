#define SG_LANES_AVX2
#include "rounds/samples/bits_lanes.h"
