#define SG_LANES_AVX2
#include "sweep/check/hash_sites_lanes.h"
