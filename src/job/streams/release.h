#pragma once

#include "job/streams/stream_clock.h"
#include "sweep/run/stream_runner.h"

namespace seamgrid {

/// True if a long window ends within `kClearOfWindow`. The caller then delays the hand-over, which might make
/// all that window's rounds late.
bool ends_a_long_window(const Windowing& windowing, Round shot_length, const RoundClock& clock,
                        const Position& delivered, Time now);

/// The giver's part of a hand-over. It stops the stream after a batch, so that the successor has until the
/// next to win it, and then reads the corrections that are owed.
class Release {
 public:
  /// All must outlive this.
  Release(const StreamPlan& plan, const StreamClock& clock, StreamRunner& runner, Time now);

  /// Stops the runner's feeding, unless a better moment will soon come. Returns whether it has.
  bool try_to_stop(Time now);
  /// After that: whether any correction is still worth waiting for.
  bool awaits_more(Time now);

 private:
  const StreamPlan& plan_;
  const StreamClock& clock_;
  StreamRunner& runner_;
  const uint64_t batches_before_;
  Time since_;     ///< When it was asked for, and then when it stopped.
  Position sent_;  ///< Set once it has stopped.
};

}  // namespace seamgrid
