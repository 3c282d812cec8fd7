#include "sweep/check/hash_sites_lanes.h"
