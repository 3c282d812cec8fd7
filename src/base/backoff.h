#pragma once

#include <algorithm>

#include "base/clock.h"

namespace seamgrid {

/// Exponential backoff: a wait that doubles with each failure, up to a limit.
struct Backoff {
  Duration first;
  Duration longest;

  /// The wait that follows `last`, which is zero before the first.
  constexpr Duration after(Duration last) const { return std::clamp(2 * last, first, longest); }
};

}  // namespace seamgrid
