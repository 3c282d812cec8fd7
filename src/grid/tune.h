#pragma once
#include <cstdlib>
#define tune(name, fallback)                                                \
  ([] {                                                                     \
    static const double v = getenv(name) ? atof(getenv(name)) : (fallback); \
    return v;                                                               \
  }())
