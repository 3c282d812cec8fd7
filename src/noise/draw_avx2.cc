#define SG_LANES_AVX2
#include "noise/bitmap_lanes.h"
#include "noise/choose_lanes.h"
