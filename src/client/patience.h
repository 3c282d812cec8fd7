#pragma once

#include <algorithm>

#include "base/clock.h"

namespace seamgrid {

/// How long one call of the user's waits: in all, and for each thing that it tries.
class Patience {
 public:
  explicit Patience(Duration in_all) : deadline_(start_ + in_all) {}

  Time deadline() const { return deadline_; }
  Duration left() const { return deadline_ - Clock::now(); }
  /// As long as the call has taken so far, within the bounds. So one failed node costs little, and a cluster
  /// that is only slow gets few repeats.
  Duration for_one_try(Duration least = std::chrono::milliseconds(200),
                       Duration most = std::chrono::seconds(2)) const {
    return std::clamp<Duration>(Clock::now() - start_, least, most);
  }

 private:
  Time start_ = Clock::now();
  Time deadline_;
};

}  // namespace seamgrid
