#define SG_LANES_AVX2
#include "rounds/rice/rice_lanes.h"
