#pragma once

#include "base/clock.h"
#include "base/error.h"

namespace seamgrid {

/// No setback, since no other lead would reach them either.
class NodesAreAway : public Unavailable {
  using Unavailable::Unavailable;
};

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
