#include "pool/schedule/scheduler.h"

#include <algorithm>

#include "base/error.h"
#include "net/connection.h"
#include "pool/schedule/policy.h"

namespace seamgrid::pool {
namespace {

using namespace policy;

Duration doubled(Duration duration, uint32_t times) { return duration * (1 << std::min(times, 12U)); }

bool may_use_a_grid(const Task& task) { return !task.needs_one_unit && task.is_one_window(); }

bool is_for_the_planner(const Task& task) {
  const DecodeOptions& options = task.options();
  return (task.cost >= 2 * kIdleBox || options.quickest_chain) && !options.grid && may_use_a_grid(task);
}

bool may_be_prompt(const Task& task) {
  return !task.options().background && !task.has_overrun && task.tries() < kMostPromptAttempts;
}

/// The planner thinks of whole windows, and a leg is one short chain. Its scout can't be cut, so thinner
/// slices would only wait.
GridShape fit_to_leg(const GridShape& shape, const Task& task) {
  if (task.leg.is_whole()) return shape;
  const Parcel& parcel = std::get<Parcel>(task.work);
  const Round window = parcel.segment(task.source->model->model().windowing(), 0).window.rounds();
  const Round least = std::max<Round>(kLeastBoxRounds, task.leg.has_scout() ? window - task.leg.end : 0);
  return {1, 1, std::clamp<uint32_t>((window - task.leg.begin) / least, 1, shape.units())};
}

/// Of a window that goes to a lender whole.
Priority priority_abroad(const Task& task) {
  return task.options().background ? Priority::kBulk : Priority::kPrompt;
}

bool may_travel(const Task& task) {
  const Parcel* const parcel = std::get_if<Parcel>(&task.work);
  return parcel == nullptr || parcel->input_bytes() + parcel->input.size() <= kMostBorrowedBytes;
}

bool would_hold_up_clocks(const Task& task, uint32_t boxes) {
  return task.options().background && boxes > 1 && task.cost > kLongestBox * boxes;
}

void note_shortage(const Task& task, Time now) {
  if (!task.source->short_since) task.source->short_since = now;
}

/// One machine's boxes travel in one frame, and each may have its own copy of the window.
uint32_t most_travelling_boxes(const Task& task) {
  constexpr size_t kOverhead = 32;
  const Parcel& parcel = std::get<Parcel>(task.work);
  const size_t items = parcel.input.size() + (parcel.carried_in ? parcel.carried_in->size() : 0);
  return kMaxFrameBytes * 3 / 4 / (parcel.input_bytes() + kOverhead * (items + 1));
}

}  // namespace

void Scheduler::set_lenders(std::vector<Units*> lenders) {
  lenders_ = std::move(lenders);
  for (auto& [id, attempt] : attempts_) {
    std::erase_if(attempt.parts, [&](const Part& part) {
      return part.units != &local_ && std::ranges::count(lenders_, part.units) == 0;
    });
  }
}

uint32_t Scheduler::units() const {
  uint32_t units = local_.count();
  for (const Units* lender : lenders_) units += lender->count();
  return units;
}

void Scheduler::submit(const TaskPtr& task, Time now) {
  task->number = ++last_task_;
  if (!task->options().background) make_way(now);
  place(task, now);
  task->is_in_share =
      !task->options().background && (task->live.empty() || !attempts_.at(task->live[0]).is_lent);
  if (task->is_in_share) bulk_.add_unfinished(task->options().owner, task->cost);
}

void Scheduler::place(const TaskPtr& task, Time now) {
  const DecodeOptions& options = task->options();
  task->waiting = true;
  if (options.grid && options.grid->units() > 1 && may_use_a_grid(*task))
    return void(forced_.emplace(task->number, task));
  if (Units* const lender = lender_for(*task, now))
    return start(task, {}, {{lender, 0, 1}}, priority_abroad(*task), now);
  if (std::holds_alternative<Junction>(task->work))
    return start(task, {}, {{&local_, 0, 1}}, Priority::kUrgent, now);

  if (!may_be_prompt(*task) || !bulk_.is_within_share(options.owner, kAllowancePerUnit * local_.count(), now))
    return bulk_.push(task);
  GridShape shape;
  Duration patience{};
  if (is_for_the_planner(*task)) {
    const PoolLoad pool = load_for(*task, now);
    // One unit takes a last leg at once, while a grid would wait its turn.
    if (!task->is_last_leg() || task->cost > std::min(2 * pool.wait, kLongestBox))
      shape = fit_to_leg(task->source->model->planner().narrowest(options.rule, task->cost, pool), *task);
    if (const GridShape wide = fit_to_leg(shape_for_speed(*task, pool, now), *task);
        wide.units() > shape.units()) {
      shape = wide;
      if (late_windows_ == LateWindows::kRepeat)
        patience = std::max(from_seconds(kPatience * to_seconds(task->cost)), kLeastPatience);
    }
  }
  if (task->cost > kLongestBox * shape.units()) return bulk_.push(task);
  const bool has_queued = task->attempts != 0 || task->is_last_leg();
  const Priority priority = has_queued && shape.units() == 1 ? Priority::kUrgent : Priority::kPrompt;
  start(task, shape, {{&local_, 0, shape.units()}}, priority, now, patience);
}

GridShape Scheduler::shape_for_speed(const Task& task, const PoolLoad& pool, Time now) {
  // Nobody waits for an early leg, and a late window needs as few units as will do.
  const bool has_only_stalled = task.attempts == 1 && task.stalls == 1;
  if (task.leg.has_scout() || (task.attempts != 0 && !has_only_stalled)) return {};
  const DecodeOptions& options = task.options();
  const Planner& planner = task.source->model->planner();
  const GridShape shape =
      options.quickest_chain ? *options.quickest_chain : planner.plan(options.rule, task.cost, pool);
  if (shape.units() == 1) return shape;
  const uint32_t most = std::min({chain_limit_.next(now), free_units(pool.units),
                                  has_only_stalled ? task.stalled_boxes / 2 : UINT32_MAX});
  return shape.units() <= most ? shape : planner.quickest(options.rule, task.cost, most);
}

uint32_t Scheduler::free_units(uint32_t units) const {
  for (auto each = attempts_.begin(); each != attempts_.end() && units != 0; ++each) {
    const Attempt& attempt = each->second;
    if (attempt.live && attempt.needs_prompt_workers && attempt.task->cost > kShortWait)
      units -= std::min<size_t>(attempt.unanswered, units);
  }
  return units;
}

PoolLoad Scheduler::load_for(const Task& task, Time now) const {
  const uint32_t units = std::max(local_.responsive(), 1U);
  const double starved = starved_.units(now);
  return {.units = units,
          .busy = load(now),
          .busy_with_others = others_load(*task.source, now),
          // One more unit's worth, so that a stall on an idle pool is soon forgotten.
          .starved = starved / (starved + recent_work_.units(now) + 1),
          .wait = (local_.backlog(Priority::kUrgent) + local_.backlog(Priority::kPrompt)) / units};
}

bool Scheduler::has_no_units(Time now) const { return without_units_since_ < now - kLongTimeout; }

Units* Scheduler::lender_for(const Task& task, Time now) const {
  if (lenders_.empty() || task.source->is_guest) return nullptr;
  // Work without a clock is in no hurry, so it goes only for its owner's share.
  if (task.options().background && bulk_.waiting_owners() < 2) return nullptr;
  if (!has_no_units(now)) {
    // The model must travel first, so a burst isn't reason enough. And when many streams overload a node, the
    // others are as busy, and moving windows only adds to it. A user with more streams than there are
    // machines is spread by their routes.
    const uint32_t units = local_.count();
    const bool outgrows =
        local_.backlog(Priority::kPrompt) + local_.backlog(Priority::kBulk) > kOutgrownPerUnit * units &&
        task.source->recent_work.units(now) > kLeastLoadToBorrow * units &&
        bulk_.waiting_streams(task.options().owner) <= lenders_.size();
    if (!outgrows || task.attempts != 0 || std::holds_alternative<Junction>(task.work) ||
        !task.leg.is_whole())
      return nullptr;
  }
  if (!may_travel(task) || !bulk_.is_under_limit(task.options().owner, now)) return nullptr;
  for (Units* const lender : lenders_) {
    const Duration per_unit = std::max(kBorrowedPerUnit, task.cost);
    const bool has_room = lender->backlog(priority_abroad(task)) < per_unit * lender->responsive();
    // While users compete beyond their shares, a window waits here too, and a lender's queue passes for a
    // stall.
    const bool will_do = lender->is_quick(now) || bulk_.waiting_owners() >= 2 || has_no_units(now);
    if (has_room && will_do && lender->accept(*task.source->model, now)) return lender;
  }
  return nullptr;
}

void Scheduler::dispatch(Time now) {
  const Duration ahead = kBulkAheadPerUnit * local_.count();
  for (auto next = forced_.begin(); next != forced_.end() && local_.backlog(Priority::kPrompt) < ahead;)
    next = start_forced(next->second, now) ? forced_.erase(next) : std::next(next);
  while (local_.backlog(Priority::kBulk) < ahead &&
         !(last_turn_was_a_grid_ && local_.backlog(Priority::kPrompt) >= ahead)) {
    const TaskPtr task = bulk_.pop(now);
    if (!task) break;
    if (!task->on_result) continue;
    const GridShape shape = shape_in_turn(*task, now);
    last_turn_was_a_grid_ = shape.units() > 1;
    start(task, shape, {{&local_, 0, shape.units()}},
          last_turn_was_a_grid_ ? Priority::kPrompt : Priority::kBulk, now);
  }
  lend_waiting_tasks(now);
  bulk_.update_level(now);
}

void Scheduler::lend_waiting_tasks(Time now) {
  if (bulk_.waiting_owners() < 2) return;  // Nobody competes.
  for (TaskPtr task : bulk_.next_tasks(lenders_.size())) {
    for (Units* lender; task && task->on_result && (lender = lender_for(*task, now));) {
      if (std::exchange(task->is_in_share, false)) bulk_.add_unfinished(task->options().owner, -task->cost);
      start(task, {}, {{lender, 0, 1}}, priority_abroad(*task), now);
      task = bulk_.remove(*task);
    }
  }
}

// Whole, such a window would cost several times as much, so a pool that once fell behind would stay behind.
GridShape Scheduler::shape_in_turn(const Task& task, Time now) const {
  const Planner& planner = task.source->model->planner();
  if (!planner.outgrows_cache() || !may_be_prompt(task) || !is_for_the_planner(task)) return {};
  const PoolLoad pool = load_for(task, now);
  const GridShape shape = fit_to_leg(planner.narrowest(task.options().rule, task.cost, pool), task);
  return pool.starved > kMostStarved || task.cost > kLongestBox * shape.units() ? GridShape{} : shape;
}

void Scheduler::make_way(Time now) {
  last_clocked_ = now;
  for (const AttemptId id : std::exchange(in_the_way_, {})) {
    const TaskPtr task = attempts_.at(id).task;
    abandon(id, now);
    place(task, now);
  }
}

bool Scheduler::has_waiting_clock(Time now) const {
  const std::vector<Units::Running> running = local_.running();
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    const auto& [id, attempt] = entry;
    return attempt.live && attempt.needs_prompt_workers && !attempt.task->options().background &&
           now - attempt.queued > kLongestBox &&
           std::ranges::count(running, id, &Units::Running::attempt) == 0;
  });
}

bool Scheduler::has_spanning_grid() const {
  return std::ranges::any_of(requested_, [&](AttemptId id) {
    const Attempt& attempt = attempts_.at(id);
    return attempt.needs_prompt_workers && attempt.parts.size() > 1;
  });
}

void Scheduler::clear_the_way(Time now) {
  const auto is_background = [&](AttemptId id) { return attempts_.at(id).task->options().background; };
  if (std::ranges::none_of(requested_, is_background) || !has_waiting_clock(now)) return;
  for (const AttemptId id : std::set(requested_)) {
    if (is_background(id)) on_mishap(id, Mishap::kGaveUp, now);
  }
}

void Scheduler::withdraw_queued_grids(Time now) {
  std::set<AttemptId> queued = requested_;
  for (const Units::Running& running : local_.running()) queued.erase(running.attempt);
  for (const AttemptId id : queued) {
    const TaskPtr task = attempts_.at(id).task;
    abandon(id, now);
    task->unstarted++;
    task->waiting = true;
    forced_.emplace(task->number, task);
  }
}

bool Scheduler::start_forced(const TaskPtr& task, Time now) {
  if (!task->on_result) return true;
  if (!bulk_.is_under_limit(task->options().owner, now)) return false;
  const GridShape& shape = *task->options().grid;
  const std::optional<Time>& short_since = task->source->short_since;
  const bool is_overdue = short_since && now - *short_since >= kForcedGridWait;
  const bool yields = would_hold_up_clocks(*task, shape.units()) && last_clocked_ > now - kClockMemory;
  if (yields || (is_overdue && task->attempts != 0)) {
    bulk_.push(task);
    return true;
  }
  std::vector<Part> parts;
  BoxIndex placed = 0;
  const auto use = [&](Units& machine, uint32_t boxes) {
    if (placed == shape.units() || boxes == 0 || !machine.accept(*task->source->model, now)) return;
    parts.push_back({&machine, placed, std::min(placed + boxes, shape.units())});
    placed = parts.back().end;
  };
  use(local_, local_.responsive());
  for (Units* const lender : lenders_) {
    if (may_travel(*task)) use(*lender, std::min(lender->responsive(), most_travelling_boxes(*task)));
  }
  if (placed == shape.units()) {
    start(task, shape, std::move(parts), Priority::kPrompt, now);
    return true;
  }
  note_shortage(*task, now);
  if (!is_overdue) return false;
  bulk_.push(task);
  return true;
}

void Scheduler::start(const TaskPtr& task, const GridShape& shape, std::vector<Part> parts, Priority priority,
                      Time now, Duration patience) {
  const uint32_t boxes = shape.units();
  const bool is_slow = priority == Priority::kBulk || (boxes > 1 && task->options().grid);
  Duration timeout = (is_slow ? kLongTimeout : kTimeout) + 2 * task->cost / boxes;
  if (parts.back().units != &local_)
    timeout += 2 * kBorrowedPerUnit;  // Its wait in their queue can't be seen.
  const AttemptId id = new_attempt_id();
  Attempt& attempt = attempts_[id] = {.task = task,
                                      .parts = std::move(parts),
                                      .timeout = doubled(timeout, task->tries() - task->unstarted),
                                      .queued = now,
                                      .unanswered = boxes,
                                      .result = {.units = boxes}};
  // A giant stalls on fresh memory, as its second attempt would too.
  const PoolModel& model = *task->source->model;
  const bool is_worth_two = task->leg.is_whole() ? !model.planner().outgrows_cache() : task->is_last_leg();
  if (task->tries() == 0 && !is_slow && model.model().suits_kernel() && is_worth_two)
    attempt.longest_step = kStall + task->cost / boxes / 2;
  if (boxes > 1) {
    attempt.outcomes.resize(boxes);
    attempt.round_times.resize(boxes);
  }
  task->waiting = false;
  task->live.push_back(id);
  attempt.needs_prompt_workers = attempt.parts.front().units == &local_ && priority != Priority::kBulk;
  if (boxes > 1 && task->options().grid) requested_.insert(id);
  if (would_hold_up_clocks(*task, boxes)) in_the_way_.insert(id);
  if (task->attempts++ != 0) retries_++;
  attempt.is_lent = attempt.parts.front().units != &local_ && boxes == 1;
  if (!attempt.is_lent) bulk_.charge(task->options().owner, task->cost, now);
  if (!task->options().background) recent_work_.add(task->cost, now);
  task->source->recent_work.add(task->cost, now);
  for (const Part& part : attempt.parts)
    part.units->start(make_orders(*task, id, shape, part.begin, part.end, part.units == &local_, patience),
                      priority, now);
}

void Scheduler::relay(Relay relay) {
  const auto attempt = attempts_.find(relay.header.attempt);
  if (attempt == attempts_.end() || !attempt->second.live) return;
  const std::vector<Part>& parts = attempt->second.parts;
  const auto part = std::ranges::upper_bound(parts, relay.header.to, {}, &Part::end);
  if (part != parts.end() && part->begin <= relay.header.to) part->units->relay(std::move(relay));
}

void Scheduler::answered(Answer&& answer, Time now) {
  const AttemptId id = answer.attempt;
  Attempt& attempt = attempts_.at(id);
  attempt.result.cpu += std::chrono::nanoseconds(answer.cpu_ns);
  attempt.result.cold += std::chrono::nanoseconds(answer.cold_ns);
  starved_.add(std::chrono::nanoseconds(answer.starved_ns), now);
  if (!attempt.round_times.empty())
    attempt.round_times.at(answer.box) = {answer.unit, static_cast<double>(answer.round_ns)};
  attempt.result.counts.add(answer.counts);
  if (answer.outcome) {
    (attempt.outcomes.empty() ? attempt.result.outcome.emplace() : attempt.outcomes.at(answer.box)) =
        std::move(*answer.outcome);
  } else if (attempt.live) {
    on_mishap(id, answer.mishap, now);
  }
  if (--attempt.unanswered != 0) return;

  Attempt ended = std::move(attempts_.extract(id).mapped());
  const TaskPtr& task = ended.task;
  if (!ended.is_lent) bulk_.charge(task->options().owner, ended.result.cpu - task->cost, now);
  task->source->cpu.add(ended.result.cpu, now);
  if (!ended.live) return;
  std::erase(task->live, id);
  requested_.erase(id);
  in_the_way_.erase(id);
  if (!ended.outcomes.empty()) {
    task->source->short_since.reset();
    Outcome joined = join_outcomes(ended.outcomes);
    ended.result.outcome = task->leg.is_whole()
                               ? whole_outcome(std::get<Parcel>(task->work), std::move(joined))
                               : std::move(joined);
    task->source->box_speeds.add(ended.round_times);
  }
  finish(*task, std::move(ended.result), now);
}

void Scheduler::on_mishap(AttemptId id, Mishap mishap, Time now) {
  const TaskPtr task = attempts_.at(id).task;
  abandon(id, now);
  // The whole window decides what fails.
  const bool is_by_chance =
      mishap == Mishap::kDeclined || mishap == Mishap::kKilled || mishap == Mishap::kStalled;
  if (!task->leg.is_whole() && !is_by_chance)
    return finish(*task, {.refutes_transcript = mishap == Mishap::kRefuted}, now);
  if (mishap == Mishap::kStalled) {
    task->stalls++;
    task->stalled_boxes = attempts_.at(id).result.units;
    chain_limit_.on_stall(task->stalled_boxes, now);
  }
  if (mishap == Mishap::kDeclined) {
    task->unstarted++;
    note_shortage(*task, now);
  }
  task->has_overrun |= mishap == Mishap::kGaveUp && attempts_.at(id).result.units == 1;
  // One unit decides what fails, so that failures don't depend on the grid.
  task->needs_one_unit |= mishap == Mishap::kGaveUp || mishap == Mishap::kCrashed;
  task->deaths += mishap == Mishap::kKilled || mishap == Mishap::kCrashed ? 1 : 0;
  if (task->deaths >= kDeathsBeforeTrouble) deadly_ = task;
  if (mishap == Mishap::kCrashed && ++task->crashes >= kMostCrashes) return finish(*task, {}, now);
  const bool is_covered =
      std::ranges::any_of(task->live, [&](AttemptId other) { return !attempts_.at(other).retried; });
  if (task->waiting || is_covered) return;
  if (task->deaths < kDeathsBeforeBackoff) return place(task, now);
  task->waiting = true;
  held_.emplace(now + doubled(kTimeout, task->deaths - kDeathsBeforeBackoff), task);
}

bool Scheduler::has_deadly_task() const {
  const TaskPtr task = deadly_.lock();
  return task && task->on_result;
}

void Scheduler::abandon(AttemptId id, Time now) {
  Attempt& attempt = attempts_.at(id);
  SG_CHECK(attempt.live);
  attempt.live = false;
  requested_.erase(id);
  in_the_way_.erase(id);
  std::erase(attempt.task->live, id);
  for (const Part& part : attempt.parts) part.units->cancel(id, now);
}

void Scheduler::cancel(Task& task, Time now) {
  task.on_result = nullptr;
  if (std::exchange(task.is_in_share, false)) bulk_.add_unfinished(task.options().owner, -task.cost);
  while (!task.live.empty()) abandon(task.live.back(), now);
}

void Scheduler::finish(Task& task, TaskResult result, Time now) {
  const auto on_result = task.on_result;
  cancel(task, now);
  on_result(std::move(result));
}

std::map<AttemptId, Scheduler::Lateness> Scheduler::late_attempts(Time now) const {
  std::map<AttemptId, Lateness> late;
  const auto is_late = [&](const Attempt& attempt, Time since) {
    return attempt.live && now - since >= attempt.timeout;
  };
  const auto look_at = [&](const Units& machine) {
    for (const auto& [id, since, shows_steps] : machine.running()) {
      const auto found = attempts_.find(id);  // It may be a borrower's.
      if (found == attempts_.end() || !found->second.live) continue;
      if (shows_steps && now - since >= found->second.longest_step) late.emplace(id, Lateness::kStalled);
      if (is_late(found->second, since)) late[id] = Lateness::kLate;
    }
  };
  look_at(local_);
  for (const Units* lender : lenders_) look_at(*lender);
  // Retrying what is still in the queue gains nothing, unless it can go to another machine.
  if (lenders_.empty() || !has_no_units(now)) return late;
  for (const auto& [id, attempt] : attempts_) {
    if (is_late(attempt, attempt.queued) && lender_for(*attempt.task, now) != nullptr)
      late[id] = Lateness::kLate;
  }
  return late;
}

void Scheduler::tick(Time now) {
  without_units_since_ = local_.responsive() == 0 ? std::min(without_units_since_, now) : Time::max();
  while (!held_.empty() && held_.begin()->first <= now) {
    const TaskPtr task = held_.extract(held_.begin()).mapped();
    if (task->on_result) place(task, now);
  }
  clear_the_way(now);
  if (late_windows_ == LateWindows::kWait) return;
  retries_paid_at_ = std::max(retries_paid_at_, now);
  bool grid_has_stalled = false;
  for (const auto& [id, lateness] : late_attempts(now)) {
    Attempt& attempt = attempts_.at(id);
    const TaskPtr task = attempt.task;
    // Stalls leave half of the credit to what is late.
    const Duration credit = lateness == Lateness::kLate ? kRetryCredit : kRetryCredit / 2;
    const bool is_new = !attempt.retried;
    if (is_new && retries_paid_at_ > now + credit) continue;
    if (is_new) retries_paid_at_ += std::min(task->cost / units(), kLongestBox) * kWorkPerRetry;
    attempt.retried = true;
    // The boxes of a grid would hold their units while they wait.
    if (attempt.result.units > 1 && lateness == Lateness::kLate) abandon(id, now);
    if (attempt.result.units > 1 && task->options().grid) {
      grid_has_stalled = true;
      note_shortage(*task, now);
    }
    if (is_new && !task->waiting) place(task, now);
  }
  if (grid_has_stalled) withdraw_queued_grids(now);
}

}  // namespace seamgrid::pool
