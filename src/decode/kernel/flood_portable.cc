#include "decode/kernel/flood.h"
