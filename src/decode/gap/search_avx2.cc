#define SG_LANES_AVX2
#include "decode/gap/search_lanes.h"
