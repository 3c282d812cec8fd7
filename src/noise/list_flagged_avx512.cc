#define SG_LANES_AVX512
#include "noise/list_flagged_lanes.h"
