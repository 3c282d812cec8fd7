#include "sweep/shot_shares.h"

#include <algorithm>

namespace seamgrid {
namespace {

/// What a stream without a clock is taken to do, beside one that has.
constexpr double kUnclockedRate = 1e6;

/// The shots that a stream has started by `time`, in a run that starts at Time().
uint64_t shots_by(const StreamPlan& plan, Time time) {
  Round rounds = RoundClock(Time(), kUnclockedRate, {}).due_by(time);
  if (const std::optional<RoundClock> clock = plan.clock(Time())) {
    const std::optional<double>& stop = plan.entry.stop_s;
    rounds = clock->due_by(stop ? std::min(time, Time() + from_seconds(*stop)) : time);
  }
  return plan.shot_length == kEndless ? std::min<Round>(rounds, 1)
                                      : (rounds + plan.shot_length - 1) / plan.shot_length;
}

bool reaches(const std::vector<StreamPlan*>& streams, Time time, uint64_t goal) {
  for (const StreamPlan* plan : streams) goal -= std::min(goal, shots_by(*plan, time));
  return goal == 0;
}

}  // namespace

void divide_max_shots(const std::vector<StreamPlan*>& streams, uint64_t earlier,
                      std::optional<double> seconds) {
  uint64_t goal = 0;
  std::vector<StreamPlan*> sharing;
  for (StreamPlan* plan : streams) {
    std::optional<uint64_t>& most = plan->entry.stop_rules.max_shots;
    if (!most) continue;
    goal = std::max(goal, *std::exchange(most, 0));
    if (!seconds || plan->entry.start_s < *seconds) sharing.push_back(plan);
  }
  goal -= std::min(goal, earlier);

  // Invariant: the streams together are short of the goal at `before`, unless it is 0.
  Time before;
  Time after = before + from_seconds(10 * kMaxSweepSeconds);
  while (after - before > Duration(1)) {
    const Time middle = before + (after - before) / 2;
    (reaches(sharing, middle, goal) ? after : before) = middle;
  }
  for (const StreamPlan* plan : sharing) goal -= shots_by(*plan, before);
  for (StreamPlan* plan : sharing) {
    const uint64_t tied = std::min(goal, shots_by(*plan, after) - shots_by(*plan, before));
    plan->entry.stop_rules.max_shots = shots_by(*plan, before) + tied;
    goal -= tied;
  }
}

}  // namespace seamgrid
