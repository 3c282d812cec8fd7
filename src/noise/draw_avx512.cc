#define SG_LANES_AVX512
#include "noise/bitmap_lanes.h"
#include "noise/choose_lanes.h"
