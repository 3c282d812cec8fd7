#include "sweep/noise/list_flagged_lanes.h"
