#define SG_LANES_AVX512
#include "decode/gap/search_lanes.h"
