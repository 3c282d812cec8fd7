#pragma once

#include <deque>

#include "job/streams/stream_clock.h"
#include "job/stripes/stripe_mail.h"

namespace seamgrid {

/// When a striped stream's clock started, by its joiners' words. A generator's own idea of that goes by its
/// machine's wall clock, and a substream that was drawn a second late would make the whole stream so.
class JoinersClock {
 public:
  /// A substream waits for this long after its generator has learnt of the run's start, until it `is_known`.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(500);

  void on_word(const JoinerWord& word, Time now);
  bool is_known() const { return starts_.size() >= 2; }
  /// The clock for a spell that starts now, in place of the generator's `own`.
  RunClock correct(const RunClock& own) const;

 private:
  std::deque<Time> starts_;  ///< By the last words. Each is late by the time that its word took to come.
};

}  // namespace seamgrid
