#define SG_LANES_AVX2
#include "sweep/noise/list_flagged_lanes.h"
