#include "decode/kernel/steps/all.h"
