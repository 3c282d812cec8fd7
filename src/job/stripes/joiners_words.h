#pragma once

#include <deque>

#include "control/job_messages.h"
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
  /// Whether the joiner is stuck for good on that substream, whose `cursor` is past the head's, or done. Only
  /// `recover` does that, by taking the head back. The substream must then start again.
  bool strands(const Striping& striping, uint32_t substream, const StreamSighting& cursor) const;

 private:
  std::deque<Time> starts_;  ///< By the last words. Each is late by the time that its word took to come.
  Round saved_ = 0;
  size_t words_at_saved_ = 0;  ///< In a row. A joiner that was paused has said none meanwhile.
};

}  // namespace seamgrid
