#pragma once

#include <deque>

#include "job/streams/stream_clock.h"
#include "job/stripes/stripe_mail.h"

namespace seamgrid {

/// What a generator learns of a striped stream from its joiners' words.
class JoinersWords {
 public:
  /// A substream waits for this long after its generator has learnt of the run's start, until they
  /// `tell_the_clock`.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(500);

  void on_word(const JoinerWord& word, Time now);
  bool tell_the_clock() const { return starts_.size() >= 2; }
  /// The clock for a spell that starts now, in place of the generator's `own`. That goes by its machine's
  /// wall clock, and a substream that was drawn a second late would make the whole stream so.
  RunClock correct(const RunClock& own) const;
  /// A substream that is done meanwhile must start again. Only `recover` does that, by taking the head back.
  bool is_stuck() const;

 private:
  std::deque<Time> starts_;  ///< By the last words. Each is late by the time that its word took to come.
  Round saved_ = 0;
  size_t words_at_saved_ = 0;  ///< In a row. A joiner that was paused has said none meanwhile.
};

}  // namespace seamgrid
