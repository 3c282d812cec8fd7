#include "decode/ensemble/lanes.h"
