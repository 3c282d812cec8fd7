#define SG_LANES_AVX512
#include "sweep/noise/list_flagged_lanes.h"
