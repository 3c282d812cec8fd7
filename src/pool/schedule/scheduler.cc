#include "pool/schedule/scheduler.h"

#include <set>

#include "base/error.h"

namespace seamgrid::pool {
namespace {

using std::chrono::milliseconds;

/// A longer job would hold a prompt worker past the lag that other streams are promised.
constexpr Duration kGiantCost = milliseconds(50);
/// Jobs longer than this yield too, if their stream could fill the pool with them.
constexpr Duration kLongCost = milliseconds(10);
/// After a hiccup, the busiest user would wait until everyone else had caught up, which on a busy pool takes
/// many times the hiccup. So a user counts as a hog only once it has taken this much without a break.
constexpr Duration kAllowancePerUnit = milliseconds(15);
/// A task that was late this often is probably a giant that didn't look like one.
constexpr uint32_t kMaxPromptAttempts = 3;
/// When the whole machine is short of cores every unit is late, and repeating makes it worse. So repeats get
/// one part in this many of the units' time, and may run this far ahead of that.
constexpr uint32_t kWorkPerRepeat = 20;
constexpr Duration kRepeatCredit = milliseconds(500);
/// A grid that was asked for starts again from nothing, so it waits longer for a silent unit.
constexpr Duration kForcedGridPatience = milliseconds(100);
constexpr uint32_t kMaxCrashes = 3;
/// Being killed isn't a task's fault, unless it exhausts memory. So it is only slowed down, from this count.
constexpr uint32_t kDeathsBeforeHolding = 3;
constexpr double kMaxLoadToLend = 0.5;
constexpr Duration kMaxLentBacklog = milliseconds(10);
/// A lender that declines is busy, and each order offered to it costs the network a window.
constexpr Duration kRestAfterDecline = milliseconds(100);

/// How long a worker may take beyond its backlog before it is pinged, and then to return the ping.
Duration grace(WorkerKind kind) {
  if (kind == WorkerKind::kBulk) return milliseconds(250);
  return milliseconds(kind == WorkerKind::kPrompt ? 4 : 8);
}

Duration doubled(Duration duration, uint32_t times) { return duration * (1 << std::min(times, 12U)); }

}  // namespace

bool Scheduler::stalls_units(const TaskSource& source) const {
  if (roster_.responsive(WorkerKind::kPrompt) + 2 > roster_.count(WorkerKind::kPrompt)) return false;
  // A worker is on the oldest order that it hasn't answered.
  std::set<WorkerId> explained;
  size_t stalled = 0;
  for (const auto& [id, attempt] : attempts_) {
    const size_t before = explained.size();
    for (const Member& member : attempt.members) {
      const WorkerState& worker = roster_[member.worker];
      if (!member.answered && worker.silent && worker.kind == WorkerKind::kPrompt)
        explained.insert(member.worker);
    }
    if (explained.size() != before && attempt.task->source.get() == &source) stalled++;
  }
  return stalled >= 2;
}

FairQueue<TaskPtr>& Scheduler::queue_for(const Task& task) {
  const DecodeOptions& options = task.source->options;
  if (options.grid && options.grid->units() > 1 && !task.needs_one_unit && task.is_one_window())
    return forced_;
  const bool yields = options.background || task.cost > (task.crowds_pool ? kLongCost : kGiantCost) ||
                      task.attempts >= kMaxPromptAttempts ||
                      (task.cost > 2 * kJobTarget && stalls_units(*task.source));
  return yields ? bulk_ : prompt_;
}

void Scheduler::submit(const TaskPtr& task) {
  task->waiting = true;
  // In a burst long windows go first, so that none starts last and ends long after the rest.
  const Time start_by = task->made - task->cost;
  // A junction is tiny, and holds up a finished window.
  if (std::holds_alternative<Junction>(task->work) || task->attempts != 0) {
    queue_for(*task).push_front(task->source->share, task, start_by);
  } else {
    queue_for(*task).push_back(task->source->share, task, start_by);
  }
}

void Scheduler::cancel(Task& task) {
  task.on_result = nullptr;
  while (!task.live.empty()) abandon(task.live.back());
}

bool Scheduler::is_covered(const Task& task) const {
  return std::ranges::any_of(task.live, [&](AttemptId id) {
    return std::ranges::none_of(attempts_.at(id).members,
                                [&](const Member& member) { return roster_[member.worker].silent; });
  });
}

bool Scheduler::requeue(const TaskPtr& task) {
  if (!task->on_result || task->waiting || is_covered(*task)) return false;
  submit(task);
  return true;
}

template <class Place>
void Scheduler::drain(FairQueue<TaskPtr>& queue, Time now, const Place& place) {
  while (!queue.empty()) {
    const TaskPtr task = queue.front();
    const bool needed = task->on_result && !is_covered(*task);
    if (needed) {
      // A hog would fill the longer queues and the last idle cores, and everyone else would wait for both.
      if (&queue == &prompt_ && queue.front_is_a_hogs()) roster_.forget_pauses();
      const std::optional<Placement> placement = std::invoke(place, placer_, *task, now);
      if (!placement) return;
      start(task, *placement, now);
    }
    task->waiting = false;
    queue.pop(needed ? task->cost : Duration(), kAllowancePerUnit * roster_.count(WorkerKind::kPrompt));
  }
}

void Scheduler::dispatch(Time now) {
  drain(prompt_, now, &Placer::place_prompt);
  drain(forced_, now, &Placer::place_forced);
  drain(bulk_, now, &Placer::place_bulk);
  while (const auto rehearsal = warmer_.next(roster_, now))
    start(rehearsal->first, {.workers = {rehearsal->second}}, now);
}

void Scheduler::start(const TaskPtr& task, const Placement& placement, Time now) {
  const std::vector<WorkerId>& workers = placement.workers;
  const AttemptId id = new_attempt_id();
  Attempt& attempt = attempts_[id];
  attempt = {
      .task = task, .share = task->cost / workers.size(), .started = now, .unanswered = workers.size()};
  attempt.cuts_time = placement.shape.t > 1;
  attempt.outcomes.resize(workers.size());
  attempt.result.units = workers.size();
  task->live.push_back(id);
  if (task->attempts++ != 0) repeats_++;
  for (BoxIndex box = 0; box < workers.size(); box++) {
    attempt.members.push_back({workers[box]});
    roster_[workers[box]].take(attempt.share);
    send_(workers[box], make_order(*task, id, placement, box));
  }
}

bool Scheduler::reserve(WorkerId worker, Duration cost, Time now) {
  WorkerState& state = roster_[worker];
  if (!prompt_.empty() || placer_.load(now) > kMaxLoadToLend || state.silent ||
      state.backlog > kMaxLentBacklog)
    return false;
  state.take(cost);
  return true;
}

void Scheduler::release(Attempt& attempt, Member& member) {
  member.answered = true;
  attempt.unanswered--;
  roster_[member.worker].give_back(attempt.share);
}

void Scheduler::relay(Relay relay) {
  const auto attempt = attempts_.find(relay.header.attempt);
  if (attempt == attempts_.end() || relay.header.to >= attempt->second.members.size()) return;
  const Member& member = attempt->second.members[relay.header.to];
  if (attempt->second.live && !member.answered) send_(member.worker, std::move(relay));
}

void Scheduler::abandon(AttemptId id) {
  Attempt& attempt = attempts_.at(id);
  if (!std::exchange(attempt.live, false)) return;
  std::erase(attempt.task->live, id);
  for (const Member& member : attempt.members) {
    if (!member.answered) send_(member.worker, Cancel{id});
  }
}

void Scheduler::finish(Task& task, TaskResult result) {
  const auto on_result = std::move(task.on_result);
  cancel(task);
  if (on_result) on_result(std::move(result));
}

void Scheduler::heard(WorkerId worker, Time now) {
  WorkerState& state = roster_[worker];
  state.silent = false;
  state.heard = now;
  state.pinged.reset();
}

void Scheduler::answered(WorkerId worker, Answer answer, Time now) {
  roster_[worker].idle_pings = 0;
  const auto found = attempts_.find(answer.attempt);
  if (found == attempts_.end()) throw Error("a unit answered attempt {}, which it never got", answer.attempt);
  Attempt& attempt = found->second;
  const TaskPtr task = attempt.task;
  const auto member = std::ranges::find_if(
      attempt.members, [&](const Member& m) { return m.worker == worker && !m.answered; });
  if (member == attempt.members.end()) throw Error("a unit answered for another, or twice");
  release(attempt, *member);

  if (attempt.live && answer.outcome) {
    attempt.outcomes[member - attempt.members.begin()] = std::move(*answer.outcome);
    attempt.result.cpu += std::chrono::nanoseconds(answer.cpu_ns);
    attempt.result.counts.add(answer.counts);
  } else if (attempt.live) {
    // One unit decides what fails, so that failures don't depend on the grid.
    task->needs_one_unit = true;
    if (roster_[worker].kind == WorkerKind::kBorrowed) roster_[worker].rests_until = now + kRestAfterDecline;
    abandon(answer.attempt);
    requeue(task);
  }
  if (attempt.unanswered != 0) return;

  Attempt ended = std::move(attempts_.extract(found).mapped());
  if (!ended.live) return;
  if (ended.cuts_time) placer_.note_grid(*task, now - ended.started, now);
  std::erase(task->live, answer.attempt);
  ended.result.outcome = ended.outcomes.size() == 1
                             ? std::move(ended.outcomes.front())
                             : join_outcomes(std::get<Job>(task->work), ended.outcomes);
  finish(*task, std::move(ended.result));
}

void Scheduler::lost(WorkerId worker, const Death& death, Time now) {
  roster_[worker].silent = true;
  roster_[worker].pinged.reset();
  warmer_.forget(worker);
  std::vector<TaskPtr> orphans;
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto entry = next++;
    Attempt& attempt = entry->second;
    const auto member = std::ranges::find(attempt.members, worker, &Member::worker);
    if (member == attempt.members.end()) continue;
    // Even a member that has answered may have taken messages for its neighbours with it.
    if (!member->answered) release(attempt, *member);
    abandon(entry->first);
    Task& task = *orphans.emplace_back(attempt.task);
    if (entry->first == death.running) {
      task.deaths++;
      task.crashes += death.crashed ? 1 : 0;
      task.needs_one_unit |= death.crashed;
      if (std::holds_alternative<Rehearsal>(task.work)) warmer_.note_death(death);
    }
    if (attempt.unanswered == 0) attempts_.erase(entry);
  }
  for (const TaskPtr& task : orphans) {
    if (task->crashes >= kMaxCrashes) {
      finish(*task, {});
    } else if (task->deaths >= kDeathsBeforeHolding && !std::exchange(task->waiting, true)) {
      held_.emplace(now + doubled(milliseconds(10), task->deaths - kDeathsBeforeHolding), task);
    } else {
      requeue(task);
    }
  }
}

void Scheduler::retire_worker(WorkerId worker, Time now) {
  lost(worker, {}, now);
  roster_.remove(worker);
}

void Scheduler::watch(const Attempt& attempt, WorkerId id, Time now) {
  WorkerState& worker = roster_[id];
  if (worker.silent) return;
  if (worker.pinged) {
    worker.silent = now - *worker.pinged > grace(worker.kind);
    return;
  }
  // A box that waits for a neighbour returns its pings, and is then asked ever less often.
  const Duration patience = doubled(grace(worker.kind), std::min(worker.idle_pings, 6U)) +
                            doubled(worker.backlog * 3 / 2, attempt.task->attempts - 1);
  if (now - std::max(worker.heard, attempt.started) <= patience) return;
  worker.pinged = now;
  worker.idle_pings++;
  send_(id, Ping{});
}

void Scheduler::tick(Time now) {
  while (!held_.empty() && held_.begin()->first <= now) submit(held_.extract(held_.begin()).mapped());
  if (late_windows_ == LateWindows::kWait) return;
  for (const auto& [id, attempt] : attempts_) {
    for (const Member& member : attempt.members) {
      if (attempt.live || !member.answered) watch(attempt, member.worker, now);
    }
  }
  repeat_late_windows(now);
  abandon_stalled_grids(now);
}

void Scheduler::abandon_stalled_grids(Time now) {
  for (const auto& [id, attempt] : attempts_) {
    if (!attempt.live || attempt.members.size() == 1 || !attempt.task->waiting) continue;
    const Task& task = *attempt.task;
    const Duration patience =
        task.source->options.grid ? doubled(kForcedGridPatience, task.attempts - 1) : Duration();
    const auto stalls = [&](const Member& member) {
      const WorkerState& worker = roster_[member.worker];
      return worker.silent && worker.pinged && now - *worker.pinged > patience;
    };
    if (std::ranges::none_of(attempt.members, stalls)) continue;
    if (attempt.cuts_time) placer_.note_grid(task, now - attempt.started, now);
    abandon(id);
  }
}

void Scheduler::repeat_late_windows(Time now) {
  const uint32_t units = std::max(roster_.count(WorkerKind::kPrompt), 1U);
  repeats_paid_at_ = std::max(repeats_paid_at_, now);
  for (const auto& [id, attempt] : attempts_) {
    if (repeats_paid_at_ > now + kRepeatCredit) return;
    if (requeue(attempt.task))
      repeats_paid_at_ += std::min(attempt.task->cost, kGiantCost) * kWorkPerRepeat / units;
  }
}

}  // namespace seamgrid::pool
