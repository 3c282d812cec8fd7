#include "sweep/shot_shares.h"

#include <algorithm>
#include <map>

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

/// By stream. One that starts after the run's end gets none.
std::vector<uint64_t> shares_of(uint64_t goal, const std::vector<StreamPlan*>& streams,
                                std::optional<double> seconds) {
  const auto starts = [&](const StreamPlan* plan) { return !seconds || plan->entry.start_s < *seconds; };
  std::vector<StreamPlan*> sharing;
  std::ranges::copy_if(streams, std::back_inserter(sharing), starts);

  // Invariant: the streams together are short of the goal at `before`, unless it is 0.
  Time before;
  Time after = before + from_seconds(10 * kMaxSweepSeconds);
  while (after - before > Duration(1)) {
    const Time middle = before + (after - before) / 2;
    (reaches(sharing, middle, goal) ? after : before) = middle;
  }
  for (const StreamPlan* plan : sharing) goal -= shots_by(*plan, before);
  std::vector<uint64_t> shares(streams.size());
  for (size_t i = 0; i < streams.size(); ++i) {
    const StreamPlan& plan = *streams[i];
    if (!starts(&plan)) continue;
    const uint64_t tied = std::min(goal, shots_by(plan, after) - shots_by(plan, before));
    shares[i] = shots_by(plan, before) + tied;
    goal -= tied;
  }
  return shares;
}

}  // namespace

void divide_max_shots(const std::vector<StreamPlan*>& streams, uint64_t earlier,
                      std::optional<double> seconds) {
  std::vector<StreamPlan*> ruled;
  std::map<uint64_t, uint64_t, std::greater<>> shots_by_errors;  // The rule that lasts longest comes first.
  for (StreamPlan* plan : streams) {
    const auto [max_shots, max_errors] = plan->entry.stop_rules;
    if (!max_shots && !max_errors) continue;
    ruled.push_back(plan);
    uint64_t& most = shots_by_errors[max_errors.value_or(UINT64_MAX)];
    most = std::max(most, max_shots.value_or(UINT64_MAX));
  }
  for (const auto& [errors, shots] : shots_by_errors) {
    std::vector<uint64_t> shares;
    if (shots != UINT64_MAX) shares = shares_of(shots - std::min(shots, earlier), ruled, seconds);
    for (size_t i = 0; i < ruled.size(); ++i) {
      const bool is_first = errors == shots_by_errors.begin()->first;
      StopRules& rules = is_first ? ruled[i]->entry.stop_rules : ruled[i]->other_rules.emplace_back();
      rules.max_shots = shares.empty() ? std::nullopt : std::optional(shares[i]);
      rules.max_errors = errors == UINT64_MAX ? std::nullopt : std::optional(errors);
    }
  }
}

void divide_highest_max_shots(const std::vector<StreamPlan*>& streams, uint64_t earlier,
                              std::optional<double> seconds) {
  std::vector<StreamPlan*> capped;
  uint64_t goal = 0;
  for (StreamPlan* plan : streams) {
    if (!plan->entry.stop_rules.max_shots) continue;
    capped.push_back(plan);
    goal = std::max(goal, *plan->entry.stop_rules.max_shots);
  }
  const std::vector<uint64_t> shares = shares_of(goal - std::min(goal, earlier), capped, seconds);
  for (size_t i = 0; i < capped.size(); ++i) capped[i]->entry.stop_rules.max_shots = shares[i];
}

}  // namespace seamgrid
