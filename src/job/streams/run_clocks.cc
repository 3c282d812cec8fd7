#include "job/streams/run_clocks.h"

#include <algorithm>

#include "job/policy.h"

namespace seamgrid {
namespace {

bool is_near(Time one, Time other) { return std::chrono::abs(one - other) < JobPolicy::kClockSlack; }

}  // namespace

void RunClocks::Run::settle_near(Time time) {
  if (!start || !is_near(*start, time)) start = is_near(*guess, time) ? *guess : time;
}

void RunClocks::follow(const JobCatalog& catalog, bool is_current, int64_t unix_ms, Time now) {
  std::erase_if(runs_, [&](const auto& run) { return !catalog.stream_counts.contains(run.first); });
  const size_t majority = std::min(catalog.members.size(), JobPolicy::kMostClocksAsked) / 2 + 1;
  for (const auto& [id, job] : catalog.jobs) {
    const JobRun& record = job.current();
    if (!record.is_active()) continue;
    Run& run = runs_[record.tag];
    if (record.state == RunState::kOpening && is_current) run.opening_at = now;
    if (record.state == RunState::kOpening || run.is_sure) continue;
    if (!run.guess) run.guessed_since = now;
    run.guess = std::min(run.latest_start, now + JobPolicy::Ms(record.started_ms - unix_ms));
    if (!run.saw_start && run.opening_at && now < *run.opening_at + JobPolicy::kLeadTimeout) {
      run.saw_start = true;
      run.settle_near(now);
      run.is_sure = is_near(*run.guess, now);
    } else if (run.saw_start) {
      if (run.latest_start < *run.start) run.settle_near(run.latest_start);
      run.is_sure = now >= run.guessed_since + JobPolicy::kClocksSettleAfter;
    } else if (1 + run.others_guesses.size() >= majority ||
               now >= run.guessed_since + JobPolicy::kLeadTimeout) {
      // The lead had named the start by the time that this node heard of it.
      run.latest_start = std::min(run.latest_start, run.guessed_since + JobPolicy::kHeadStart);
      std::vector<Time> guesses{*run.guess};
      for (const auto& [node, guess] : run.others_guesses) guesses.push_back(guess);
      // Of two in the middle the later, since a run that seems too old would end too soon.
      std::ranges::sort(guesses);
      run.settle_near(std::min(run.latest_start, guesses[guesses.size() / 2]));
      run.is_sure = now >= run.guessed_since + JobPolicy::kClocksSettleAfter;
    }
  }
}

void RunClocks::on_least_age(RunTag run, double seconds, Time now) {
  if (const auto found = runs_.find(run); found != runs_.end())
    found->second.latest_start = std::min(found->second.latest_start, now - from_seconds(seconds));
}

void RunClocks::on_answer(NodeId node, const std::map<RunTag, RunAge>& ages, Time now) {
  for (auto& [tag, run] : runs_) {
    const auto age = ages.find(tag);
    if (age == ages.end() || !run.guess || run.is_sure) continue;
    const Time start = run.others_guesses[node] = now - from_seconds(age->second.seconds);
    if (age->second.is_sure) run.settle_near(start);
    run.is_sure = age->second.is_sure;
  }
}

std::optional<Time> RunClocks::start_of(RunTag run) const {
  return runs_.contains(run) ? runs_.at(run).start : std::nullopt;
}

std::map<RunTag, RunAge> RunClocks::ages(Time now) const {
  std::map<RunTag, RunAge> ages;
  for (const auto& [tag, run] : runs_) {
    if (run.guess)
      ages[tag] = {to_seconds(now - (run.is_sure || run.saw_start ? *run.start : *run.guess)), run.is_sure};
  }
  return ages;
}

std::optional<Duration> RunClocks::ask_every() const {
  std::optional<Duration> every;
  for (const auto& [tag, run] : runs_) {
    if (run.guess && !run.start) return JobPolicy::kPoll;
    if (run.guess && !run.is_sure) every = JobPolicy::kClockSlack;
  }
  return every;
}

}  // namespace seamgrid
