#pragma once

#include <set>

#include "base/clock.h"
#include "control/job_messages.h"
#include "rounds/batch.h"

namespace seamgrid {

/// The streams of one run that one generator has. `RunShare` is the real one, and sim/share has the other. No
/// method blocks.
class Share {
 public:
  virtual ~Share() = default;

  /// Starts the clocks at that time. If it differs from the last call's, the streams are let go.
  virtual void start(Time time) = 0;
  /// Leaves its streams to other generators, those that it is bidding for too.
  virtual void let_go() = 0;
  /// Tells the streams how many errors their points have, for `max_errors`.
  virtual void on_progress(const JobProgress& progress) = 0;
  /// Whether it has streams that go by a lead's counts, and those are overdue.
  virtual bool lacks_counts(Time now) const = 0;
  /// `last_heard` is when the stream's last generator was.
  virtual void bid(const StreamRecord& stream, Time last_heard) = 0;

  /// The rounds that a stream with a clock, whose cursor is at that round, is short of keeping up.
  virtual Round backlog(uint32_t stream, Round cursor, Time now) const = 0;
  /// The run is at least so many seconds old, if that stream's cursor is at that round.
  virtual double least_age(uint32_t stream, Round cursor) const = 0;
  /// The streams that it has, is bidding for, or has lately had trouble with.
  virtual std::set<uint32_t> not_wanted(Time now) const = 0;
  /// The streams that it keeps having trouble with, and why.
  virtual std::map<uint32_t, std::string> failures() const = 0;
  virtual uint32_t open_streams() const = 0;
};

}  // namespace seamgrid
