#pragma once

#include "base/clock.h"

namespace seamgrid {

/// Tells when a lead keeps failing or stalling. The cause may be its own, such as a cut link, so another
/// should try.
class Setbacks {
 public:
  void on_failure(Time began, Time now);
  bool are_lasting(Time now) const;

 private:
  Time first_;  ///< When the first of a row of failures came.
  Time last_ = Time::min();
};

}  // namespace seamgrid
