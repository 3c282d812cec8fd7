#define SG_LANES_AVX512
#include "sweep/check/hash_sites_lanes.h"
