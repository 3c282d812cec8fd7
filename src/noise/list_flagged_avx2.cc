#define SG_LANES_AVX2
#include "noise/list_flagged_lanes.h"
