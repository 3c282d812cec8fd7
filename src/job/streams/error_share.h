#pragma once

#include <deque>

#include "base/clock.h"

namespace seamgrid {

/// How far one stream may go on what is known of its point's errors.
struct Leeway {
  double errors = 0;  ///< That it may still make before the lead has counted them. None, if not positive.
  bool hears_lead = false;
  double uncounted = 0;  ///< About how many errors of the whole point the counts still lack.
};

/// One generator's part of the errors that a point lacks for `max_errors`. The lead's counts are seconds old,
/// and streams that catch up send minutes of shots meanwhile. So each generator makes only its part before it
/// hears again, and all parts together are within what the point lacks. It has no clock of its own.
class ErrorShare {
 public:
  explicit ErrorShare(Time now) : heard_at_(now) {}

  /// `made` is all that this generator's checkers have counted of the point.
  void on_errors(uint64_t made, Time now);
  /// The lead has sent new counts.
  void on_word(Time now);
  /// For each of the streams that are `here`, of the point's `streams`.
  Leeway leeway(uint64_t errors_left, size_t here, size_t streams, Time now) const;

 private:
  Time heard_at_;
  uint64_t made_ = 0;
  uint64_t counted_ = 0;                             ///< Of those, by the lead.
  std::deque<std::pair<Time, uint64_t>> uncounted_;  ///< What `made_` was since.
};

}  // namespace seamgrid
