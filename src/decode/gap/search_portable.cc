#include "decode/gap/search_lanes.h"
