#include "job/streams/stream_clock.h"

#include <utility>

#include "job/policy.h"

namespace seamgrid {

StreamClock::StreamClock(const StreamPlan& plan, const RunClock& run, double used_seconds, Time now)
    : plan_(plan), times_(run), served_at_(now), progressed_at_(now) {
  if (!plan.entry.rate)
    postpone(now - (run.start + from_seconds(std::clamp(used_seconds, 0.0, kMaxSweepSeconds))));
}

bool StreamClock::keep_time(Time now, Round acknowledged, Round delivered, bool is_served) {
  const bool has_progressed = acknowledged != acknowledged_ || delivered != delivered_;
  acknowledged_ = acknowledged;
  delivered_ = delivered;
  if (has_progressed) progressed_at_ = now;
  if (!has_progressed && !is_served) return false;
  const Duration gap = now - std::exchange(served_at_, now);
  postpone(gap - JobPolicy::kLongestCharge);
  // Only a cursor tells replicas that are away from ones that refuse its rounds, or are slow to decode them.
  if (now < progressed_at_ + JobPolicy::kLongestCharge) return false;
  progressed_at_ = now;
  return true;
}

void StreamClock::postpone(Duration by) {
  // Nothing is missed before its `start_s`.
  by = std::min(by, served_at_ - times_.start - from_seconds(plan_.entry.start_s));
  if (by <= Duration::zero()) return;
  missed_ += by;
  times_.start += by;
  if (times_.stop) *times_.stop += by;
}

}  // namespace seamgrid
