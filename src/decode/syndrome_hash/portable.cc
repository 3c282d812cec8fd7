#include "decode/syndrome_hash/lanes.h"
