#include "decode/matching/scans.h"
