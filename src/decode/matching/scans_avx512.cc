#define SG_LANES_AVX512
#include "decode/matching/scans.h"
