#define SG_LANES_AVX2
#include "decode/matching/scans.h"
