#include "job/streams/resumption.h"

#include "base/pack.h"
#include "job/policy.h"

namespace seamgrid {

bool has_lost_its_counts(const Cursor& saved, const std::optional<Extent>& last) try {
  if (saved.state.empty()) return saved.position != Position();
  if (!last || last->rounds != 0 || !last->sealed || saved.position != last->end()) return false;
  // A producer's seal ends a shot, and moves no cursor.
  return last->first.round_in_shot == 0 || figures_in(saved).checker.deliveries.position != saved.position;
} catch (const Error&) {
  return false;  // `figures_in` says what is wrong.
}

StreamFigures figures_in(const Cursor& saved) {
  return saved.state.empty() ? StreamFigures() : StreamFigures::in(unpack<JobCursor>(saved.state));
}

void check_cursor(const StreamPlan& plan, const Position& at, const StreamFigures& figures,
                  const Position& end) {
  if (figures.checker.deliveries.position != at || (at != end && at != plan.position_of(at.round)))
    throw Error("someone else has moved its cursor");
}

void check_end(const StreamPlan& plan, const Extent& last, const RunClock& clock, Time now) {
  if (last.rounds == 0 && !last.sealed) throw Error("someone has closed it");
  // Only the end of the run's time makes a generator seal a shot.
  const std::optional<RoundClock> rounds = plan.clock(clock.start);
  const std::optional<Time>& stop = clock.stop;
  if (last.sealed && (!stop || (rounds ? last.end().round + 1 < rounds->due_by(*stop)
                                       : now + 2 * JobPolicy::kClockSlack < *stop)))
    throw Error("someone has sealed its shot");
  if (last.first != plan.position_of(last.first.round) ||
      (plan.shot_length != kEndless && last.shot_length != plan.shot_length))
    throw Error("someone has added other shots to it");
}

}  // namespace seamgrid
