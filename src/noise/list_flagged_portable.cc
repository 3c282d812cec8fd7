#include "noise/list_flagged_lanes.h"
