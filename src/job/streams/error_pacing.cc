#include "job/streams/error_pacing.h"

#include "job/policy.h"

namespace seamgrid {

Round first_held_round(const StreamPlan& plan, const StreamClock& clock, const Leeway& leeway, Round taken,
                       const Deliveries& seen, Time now) {
  if (plan.shot_length == kEndless) return UINT64_MAX;
  const Round read = seen.position.round;
  // Errors are known only as corrections come, so it sends what should make a quarter of those it may.
  const double rounds_per_error = static_cast<double>(read) / static_cast<double>(seen.tally.errors + 1);
  const auto by_errors = static_cast<Round>(std::clamp(leeway.errors / 4 * rounds_per_error, 0.0, 1e15));
  const std::optional<RoundClock> rounds = clock.rounds();
  if (!rounds) {
    // A fast machine could otherwise pass the limit between two ticks.
    constexpr Round kLeastAhead = 1024;
    if (leeway.errors <= 0) return 0;
    const Round unread = clock.consumer_stalls(now) ? plan.unread_in_a_stall(read) : 0;
    return read + std::max({by_errors, unread, kLeastAhead, read / 16, 2 * plan.shot_length});
  }
  const Round unstalled =
      rounds->due_by(rounds->due(read + plan.shot_length) + JobPolicy::kAheadOfCorrections);
  // While its consumer stalls it goes on at its clock's pace, but sends a backlog no faster.
  const bool runs_ahead =
      clock.consumer_stalls(now) && now < rounds->due(taken) + JobPolicy::kAheadOfCorrections;
  const Round near = unstalled + (runs_ahead ? plan.unread_in_a_stall(read) : 0);
  // One that keeps up passes the limit only by the age of the lead's counts.
  if (leeway.errors <= 0) return leeway.hears_lead && near >= rounds->due_by(now) ? near : 0;
  return std::max(near, unstalled + by_errors);
}

}  // namespace seamgrid
