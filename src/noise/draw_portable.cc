#include "noise/bitmap_lanes.h"
#include "noise/choose_lanes.h"
