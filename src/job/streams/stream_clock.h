#pragma once

#include <optional>

#include "sweep/run/stream_plan.h"

namespace seamgrid {

/// When a job's stream starts and stops.
struct RunClock {
  Time start;
  std::optional<Time> stop;
  Duration stagger{};  ///< Both are so much later than the run's.

  RunClock staggered(Duration by) const { return {start + by, stop ? std::optional(*stop + by) : stop, by}; }
};

/// The time by which one spell of a job's stream goes. With a rate, that is the run's. A stream without one
/// keeps its own, in its cursor, which runs only while its replicas save what it sends.
class StreamClock {
 public:
  /// `plan` must outlive this. Earlier spells have used `used_seconds` of the stream's time.
  StreamClock(const StreamPlan& plan, const RunClock& run, double used_seconds, Time now);

  /// Call it at each step of a stream without a rate. `is_served` says that its last cursor is saved and its
  /// rounds aren't held back. Returns whether to save a cursor now, to see if the replicas still answer.
  bool keep_time(Time now, Round acknowledged, Round delivered, bool is_served);

  /// Without a rate, they are later than the run's by the time that the stream has missed.
  const RunClock& times() const { return times_; }
  Time stop() const { return times_.stop.value_or(Time::max()); }
  /// The time that its stops and figures go by.
  Time own_time(Time now) const { return plan_.entry.rate ? now : served_at_; }
  /// See `BatchSchedule::Pace`.
  Time time_used() const { return served_at_ - missed_; }
  bool consumer_stalls(Time now) const { return plan_.consumer_stalls(own_time(now) - times_.start); }
  /// Nothing for a stream without a rate.
  std::optional<RoundClock> rounds() const { return plan_.clock(times_.start); }

 private:
  void postpone(Duration by);

  const StreamPlan& plan_;
  RunClock times_;
  Duration missed_{};
  Time served_at_;      ///< When its replicas were last known to save for it.
  Time progressed_at_;  ///< When they last had something to save.
  Round acknowledged_ = 0;
  Round delivered_ = 0;
};

}  // namespace seamgrid
