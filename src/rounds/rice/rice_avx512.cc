#define SG_LANES_AVX512
#include "rounds/rice/rice_lanes.h"
