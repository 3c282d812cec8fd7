#include "rounds/rice/streams.h"
