#include "job/streams/job_stream.h"

#include "base/log.h"
#include "job/placement/takeover_policy.h"
#include "job/policy.h"
#include "protocol/readiness.h"

namespace seamgrid {
namespace {

/// Beyond these, the ledger draws a round again to check it.
constexpr Round kKeptRounds = 1 << 18;

/// If no shot before it was cut short.
Position planned_position(Round round, Round shot_length) {
  return shot_length == kEndless ? Position{round, 0, round}
                                 : Position{round, round / shot_length, round % shot_length};
}

}  // namespace

bool ends_a_long_window(const Windowing& windowing, Round shot_length, const RoundClock& clock,
                        const Position& delivered, Time now) {
  constexpr Duration kMargin = TakeoverPolicy::kClearOfWindow;
  const Round period = std::min(windowing.core != 0 ? windowing.core : shot_length,
                                shot_length != kEndless ? shot_length : Round{windowing.core});
  return clock.due(delivered.round + period) - clock.due(delivered.round) > 2 * kMargin &&
         segment_ready(windowing, delivered, planned_position(clock.due_by(now + kMargin), shot_length));
}

JobStream::JobStream(std::string name, StreamPlan plan, std::shared_ptr<PointCounts> checkers_point,
                     Origin origin, Open open, RunWorkers& workers, GapThreads* gaps, CoreBudget* budget)
    : name_(std::move(name)),
      plan_(std::move(plan)),
      checked_plan_(plan_),
      origin_(origin),
      working_(&workers.of(plan_.entry)),
      finding_gaps_(gaps != nullptr ? &gaps->workers : &workers.of(plan_.entry)),
      budget_(budget),
      gap_budget_(gaps != nullptr ? &gaps->budget : nullptr),
      gap_room_(gaps != nullptr ? &gaps->room : nullptr),
      bidding_(&workers.blocking) {
  checked_plan_.point = std::move(checkers_point);
  bidding_.post([this, open = std::move(open)] { bid(open); });
}

JobStream::~JobStream() {
  bidding_.stop();
  working_.stop();
  finding_gaps_.stop();
  drop();
}

void JobStream::bid(const Open& open) try {
  // The checker would otherwise build this on the thread that ticks all streams.
  if (plan_.entry.gaps)
    checked_plan_.point->gap_graph.kept(plan_.device->model, plan_.entry.rule, plan_.shot_length, gap_room_);
  const auto on_readable = [this] {
    if (Reader* reader = to_notify_) reader->notify();
  };
  ends_ = open(on_readable, [this](Round end) {
    on_acknowledged(end);
    acks_.on_acknowledged(end);
    if (acks_.delays().count() != 0 && acks_wanted_.exchange(false)) ack_delays_.push(acks_.take_delays());
  });
  stage_ = Stage::kOpened;
} catch (const std::exception& error) {
  log_warning("can't take {}: {}", name_, error.what());
  stage_ = Stage::kOver;
}

bool JobStream::tick(Time now, const std::optional<RunClock>& clock,
                     const std::optional<Leeway>& leeway) try {
  if (!is_open()) return false;
  leeway_ = leeway;
  if (stage_ != Stage::kOpened) {
    step(now);
    return false;
  }
  if (!clock || (origin_.awaits_baton && !baton_)) {
    ends_.consumer->flush(Duration::zero());  // Only to find out if it has been fenced.
    return false;
  }
  start(now, *clock);
  return is_open();
} catch (const Error& error) {
  log_info("leaving {}: {}", name_, error.what());
  if (dynamic_cast<const ShotLacksRoom*>(&error) != nullptr) lack_of_room_ = error.what();
  drop();
  return false;
} catch (const std::exception& error) {
  give_up(error.what());
  return false;
}

void JobStream::start(Time now, const RunClock& clock) {
  clock_ = clock;
  served_at_ = progressed_at_ = all_saved_at_ = now;
  checker_.emplace(checked_plan_, Checker::Options{.name = name_,
                                                   .run_start = clock_.start,
                                                   .kept_rounds = kKeptRounds,
                                                   .stagger = clock.stagger,
                                                   .gap_room = gap_room_});
  feeder_.emplace(plan_, BatchSchedule(plan_, clock_.start, clock_.stop), *checker_, acks_, working_);
  reader_.emplace(*checker_, working_, [this](const std::exception&) {
    const std::lock_guard lock(mutex_);
    if (!read_failure_) read_failure_ = std::current_exception();
  });
  const Cursor saved = ends_.consumer->saved();
  resumed_at_ = saved.position.round;
  // As when another generator has come and gone between the two bids.
  const Round end = ends_.last ? ends_.last->end().round : 0;
  if (resumed_at_ > end)
    return give_up(fmt::format("its cursor is at round {}, and its end at {}", resumed_at_, end));
  is_lost_ = has_lost(saved);
  if (is_lost_) return drop();
  on_acknowledged(end);
  std::string failure;
  try {
    take_figures(saved);
    if (ends_.last) {
      checker_->resume(figures_.checker, *ends_.last);
      feeder_->resume(*ends_.last);
      check_end(*ends_.last, clock);
    }
  } catch (const Error& error) {
    failure = error.what();
    figures_.checker.deliveries.position = saved.position;
  }
  if (figures_.done) return drop();
  earlier_offers_ = figures_.offers;
  resumed_at_ = figures_.checker.deliveries.position.round;
  if (ends_.read_from) ends_.read_from(figures_.checker.deliveries.position);
  if (figures_.generators.empty() || figures_.generators.back() != origin_.generator)
    figures_.generators.push_back(origin_.generator);
  if (!plan_.entry.rate) {
    const Duration used = from_seconds(std::clamp(figures_.clocked_seconds, 0.0, kMaxSweepSeconds));
    postpone(now - (clock_.start + used));
  }
  is_excused_ = awaits_first_ = vacant_since_.has_value();
  figures_.moves += is_excused_ ? 1 : 0;
  producer_ = std::move(ends_.producer);
  reader_->save_cursors_from([this] { return make_cursor(); });
  reader_->find_gaps_on(finding_gaps_, gap_budget_);
  reader_->charge_to(budget_);
  feeder_->keep_within(budget_);
  reader_->judge_only_if([this](const CorrectionBatch& batch) { return may_judge(batch); });
  reader_->set_stalled(!failure.empty());
  to_notify_ = &*reader_;
  reader_->start(std::move(ends_.consumer));
  if (!failure.empty()) return finish(failure);
  set_pace(now);
  feeder_->start(producer_);
  stage_ = Stage::kFeeding;
}

bool JobStream::has_lost(const Cursor& saved) const try {
  if (saved.state.empty()) return saved.position != Position();
  const std::optional<Extent>& last = ends_.last;
  if (!last || last->rounds != 0 || !last->sealed || saved.position != last->end()) return false;
  // A producer's seal ends a shot, and moves no cursor.
  return last->first.round_in_shot == 0 ||
         StreamFigures::in(unpack<JobCursor>(saved.state)).checker.deliveries.position != saved.position;
} catch (const Error&) {
  return false;  // `take_figures` says what is wrong.
}

void JobStream::take_figures(const Cursor& saved) {
  if (!saved.state.empty()) figures_ = StreamFigures::in(unpack<JobCursor>(saved.state));
  const Position end = ends_.last ? ends_.last->end() : Position();
  if (figures_.checker.deliveries.position != saved.position ||
      !(saved.position == end || is_planned(saved.position)))
    throw Error("someone else has moved its cursor");
  if (!baton_ || baton_->size() == 0 || figures_.done) return;
  StreamFigures passed = StreamFigures::in(unpack<JobCursor>(baton_->view()));
  // Otherwise a third generator has had the stream meanwhile.
  if (const Position at = passed.checker.deliveries.position; saved.position <= at && at <= end) {
    figures_ = std::move(passed);
    if (!origin_.is_takeover) vacant_since_.reset();
  }
}

void JobStream::check_end(const Extent& last, const RunClock& run_clock) const {
  if (last.rounds == 0 && !last.sealed) throw Error("someone has closed it");
  // Only the end of the run's time makes a generator seal a shot.
  const std::optional<RoundClock> clock = plan_.clock(run_clock.start);
  const std::optional<Time>& stop = run_clock.stop;
  if (last.sealed && (!stop || (clock ? last.end().round + 1 < clock->due_by(*stop)
                                      : Clock::now() + 2 * JobPolicy::kClockSlack < *stop)))
    throw Error("someone has sealed its shot");
  if (!is_planned(last.first) || (plan_.shot_length != kEndless && last.shot_length != plan_.shot_length))
    throw Error("someone has added other shots to it");
}

bool JobStream::is_planned(const Position& position) const {
  return position == planned_position(position.round, plan_.shot_length);
}

bool JobStream::may_judge(const CorrectionBatch& batch) const {
  const Extent& extent = batch.extent;
  if (extent.rounds == 0) return true;
  return std::max(batch.depends_until, extent.first.round + extent.rounds) <= acknowledged_ &&
         (plan_.shot_length != kEndless || extent.shot_length == kEndless ||
          checker_->expects_shots_of(extent.shot_length));
}

void JobStream::on_acknowledged(Round end) {
  for (Round known = acknowledged_; known < end && !acknowledged_.compare_exchange_weak(known, end);)
    continue;
  if (Reader* reader = to_notify_) reader->reconsider();
}

void JobStream::step(Time now) {
  if (stage_ == Stage::kStopped) return end_when_drained(now);
  const bool is_saved = reader_->all_saved();  // It throws if another generator has the cursor.
  if (is_saved) all_saved_at_ = now;
  if (stage_ == Stage::kSavingLast) return is_saved ? drop() : void();
  const Round delivered = checker_->deliveries().position.round;
  const Offers offers = feeder_->offers(now);
  if (offers.is_own_trouble) return give_up(offers.obstacle);
  // Even a shot that has no room may get it, from the user's other streams or from a higher limit.
  if (offers.lacks_room) throw ShotLacksRoom("{}", offers.obstacle);
  if (!offers.obstacle.empty()) throw Error("{}", offers.obstacle);
  on_acknowledged(offers.acknowledged);
  owed_from_ = offers.owed_from;
  last_ack_delay_ = offers.last_ack_delay;
  if (const std::optional<Time> since = reader_->waiting_since()) {
    producer_->next();  // It throws if it is known to be fenced, which an idle one may never be.
    if (Clock::now() > *since + JobPolicy::kAwaitOwnRounds)
      return give_up("it has corrections of rounds that this generator didn't send");
  }
  if (!plan_.entry.rate) keep_time(now, offers, delivered, is_saved);
  set_pace(now);
  note(now, offers);
  std::unique_lock lock(mutex_);
  const std::exception_ptr failure = read_failure_;
  lock.unlock();
  try {
    if (failure) std::rethrow_exception(failure);
  } catch (const Error& error) {  // The cluster's word. Any other exception is this machine's own trouble.
    return finish(error.what());
  }

  // A producer that is held waits for the errors of all that it has sent.
  const Round to_read = offers.taken >= held_from_
                            ? offers.taken
                            : plan_.read_in_a_stall(offers.taken, leeway_.value_or(Leeway{}).uncounted);
  reader_->set_stalled(own_time(now) < clock_.stop.value_or(Time::max()) && !offers.finished &&
                           plan_.consumer_stalls(own_time(now) - clock_.start),
                       to_read);
  reader_->confirm(now);
  if (plan_.entry.rate && is_saved) save_figures_if_stuck(now, offers.due, delivered);
  if (stage_ == Stage::kFeeding && offers.finished) {
    // The time ran out between two batches of a stream without a clock.
    if (const Position end = producer_->next();
        end.round_in_shot != 0 &&
        producer_->offer({{.first = end, .shot_length = plan_.shot_length, .sealed = true}}))
      return;
    end_ = offers.taken;
    stage_ = Stage::kDraining;
  } else if (stage_ == Stage::kDraining && delivered >= end_ && checker_->end_comparisons()) {
    finish("");
  } else if (stage_ == Stage::kFeeding && released_at_) {
    stop_after_a_batch(now, offers);
  }
}

void JobStream::save_figures_if_stuck(Time now, Round due, Round delivered) {
  if (now < last_look_.at + TakeoverPolicy::kCursorAge) return;
  const Look before = std::exchange(last_look_, {now, due, delivered});
  if (delivered == before.delivered && due != before.due) reader_->confirm_if_sound();
}

void JobStream::release(Time now) {
  if (stage_ != Stage::kFeeding || released_at_) return;
  released_at_ = now;
  batches_at_release_ = feeder_->offers(now).batches;
}

void JobStream::stop_after_a_batch(Time now, const Offers& offers) {
  if (offers.batches == batches_at_release_ && offers.owed_from < now + TakeoverPolicy::kHandOver &&
      now < *released_at_ + TakeoverPolicy::kHandOver)
    return;
  if (const std::optional<RoundClock> clock = plan_.clock(clock_.start);
      clock && now < *released_at_ + 2 * TakeoverPolicy::kClearOfWindow &&
      ends_a_long_window(plan_.device->model.windowing(), plan_.shot_length, *clock,
                         checker_->deliveries().position, now))
    return;
  feeder_->abandon();
  sent_ = producer_->next();
  released_at_ = now;
  stage_ = Stage::kStopped;
}

void JobStream::end_when_drained(Time now) {
  bool awaits_more = segment_ready(plan_.device->model.windowing(), checker_->deliveries().position, sent_) &&
                     now < *released_at_ + TakeoverPolicy::kLongestDrain;
  try {
    if (acknowledged_ < sent_.round) producer_->flush(Duration::zero());
    reader_->all_saved();
  } catch (const Error&) {
    awaits_more = false;  // The successor has won that end, and will do the rest.
  }
  if (awaits_more) return;
  reader_->set_stalled(true);
  Offers offers = feeder_->offers(now);
  offers.acknowledged = acknowledged_;
  note(now, offers);
  own_baton_ = spare_baton();
  stage_ = Stage::kOver;
}

Blob JobStream::spare_baton() try {
  if (stage_ != Stage::kFeeding && stage_ != Stage::kStopped) return {};
  const std::optional<Cursor> cursor = reader_->cursor_if_sound();
  return cursor ? Blob(cursor->state) : Blob();
} catch (const std::exception&) {
  return {};  // Saving the cursor will meet the same trouble.
}

Spell JobStream::spell(Time now) const {
  const Stage stage = stage_;
  if (stage == Stage::kBidding) return {.waited = now - bid_at_};
  if (stage == Stage::kOpened) return {Spell::Stage::kHolding};
  const Duration behind = now - std::min(owed_from_, now);
  return {stage == Stage::kFeeding   ? Spell::Stage::kFeeding
          : stage == Stage::kStopped ? Spell::Stage::kStopped
                                     : Spell::Stage::kHolding,
          stage == Stage::kFeeding && plan_.entry.rate ? std::optional(std::max(behind, last_ack_delay_))
                                                       : std::nullopt,
          std::max(behind, now - all_saved_at_)};
}

Time JobStream::rests_until(Time now, Duration longest_rest) const {
  const bool is_calm = stage_ == Stage::kFeeding && plan_.entry.rate && !plan_.entry.consumer_stall &&
                       !leeway_ && !released_at_ && !is_excused_ && !offers_.finished &&
                       spell(now).waited < TakeoverPolicy::kPromptCommit &&
                       last_ack_delay_ < TakeoverPolicy::kPromptCommit;
  if (!is_calm) return now;
  // The figures want a look at each sample's time, and just before the stop.
  return std::min({now + longest_rest, clock_.start + from_seconds(figures_.timeline.next_s()),
                   clock_.stop.value_or(Time::max()) - JobPolicy::kPoll});
}

bool JobStream::is_moving() const {
  const Stage stage = stage_;
  if (stage <= Stage::kOpened) return origin_.vacant_since.has_value();
  return stage == Stage::kStopped || (stage == Stage::kFeeding && released_at_);
}

void JobStream::keep_time(Time now, const Offers& offers, Round delivered, bool is_saved) {
  const bool has_progressed =
      std::exchange(delivered_, delivered) != delivered || offers.acknowledged != offers_.acknowledged;
  if (has_progressed) progressed_at_ = now;
  if (!has_progressed && (!is_saved || held_from_ == 0)) return;
  const Duration gap = now - std::exchange(served_at_, now);
  postpone(gap - JobPolicy::kLongestCharge);
  // Only a cursor tells replicas that are away from ones that refuse its rounds, or are slow to decode them.
  if (now >= progressed_at_ + JobPolicy::kLongestCharge) {
    progressed_at_ = now;
    reader_->confirm_if_sound();
  }
}

void JobStream::postpone(Duration by) {
  // Nothing is missed before its `start_s`.
  by = std::min(by, served_at_ - clock_.start - from_seconds(plan_.entry.start_s));
  if (by <= Duration::zero()) return;
  missed_ += by;
  clock_.start += by;
  if (clock_.stop) *clock_.stop += by;
}

Round JobStream::hold_from(Time now) const {
  if (!leeway_ || plan_.shot_length == kEndless) return UINT64_MAX;
  const double errors = leeway_->errors;
  const bool hears_lead = leeway_->hears_lead;
  const std::optional<RoundClock> clock = plan_.clock(clock_.start);
  const Deliveries seen = checker_->deliveries();
  // Errors are known only as corrections come, so it sends what should make a quarter of those it may.
  const double rounds_per_error =
      static_cast<double>(seen.position.round) / static_cast<double>(seen.tally.errors + 1);
  const auto by_errors = static_cast<Round>(std::clamp(errors / 4 * rounds_per_error, 0.0, 1e15));
  if (!clock) {
    // A fast machine could otherwise pass the limit between two ticks.
    constexpr Round kLeastAhead = 1024;
    const Round read = seen.position.round;
    const Round unread =
        plan_.consumer_stalls(own_time(now) - clock_.start) ? plan_.unread_in_a_stall(read) : 0;
    return errors > 0 ? read + std::max({by_errors, unread, kLeastAhead, read / 16, 2 * plan_.shot_length})
                      : 0;
  }
  const Round unstalled =
      clock->due_by(clock->due(seen.position.round + plan_.shot_length) + JobPolicy::kAheadOfCorrections);
  // While its consumer stalls it goes on at its clock's pace, but sends a backlog no faster.
  const bool runs_ahead = plan_.consumer_stalls(now - clock_.start) &&
                          now < clock->due(offers_.taken) + JobPolicy::kAheadOfCorrections;
  const Round near = unstalled + (runs_ahead ? plan_.unread_in_a_stall(seen.position.round) : 0);
  // One that keeps up passes the limit only by the age of the lead's counts.
  if (errors <= 0) return hears_lead && near >= clock->due_by(now) ? near : 0;
  return std::max(near, unstalled + by_errors);
}

void JobStream::set_pace(Time now) {
  held_from_ = hold_from(now);
  feeder_->set_pace({held_from_, served_at_ - missed_});
}

void JobStream::give_up(std::string trouble) {
  drop();
  trouble_ = std::move(trouble);
  log_warning("leaving {} to another generator: {}", name_, trouble_);
}

void JobStream::finish(std::string failure) {
  if (!failure.empty()) log_error("the stream {} can't go on: {}", name_, failure);
  feeder_->abandon();
  {
    const std::lock_guard lock(mutex_);
    figures_.done = true;
    figures_.failure = std::move(failure);
  }
  reader_->confirm_again();
  stage_ = Stage::kSavingLast;
}

void JobStream::drop() {
  if (stage_ == Stage::kBidding) return;
  if (feeder_) feeder_->abandon();
  if (reader_) reader_->abandon();
  if (checker_) {
    checker_->withdraw_from(0);
    checker_->end_comparisons();
  }
  producer_ = nullptr;
  ends_ = {};
  stage_ = Stage::kOver;
}

void JobStream::note(Time now, const Offers& offers) {
  const double checking = reader_->cpu_seconds();
  const std::vector<std::pair<Duration, Round>> lags = checker_->take_recent_lags();
  const Round delivered = checker_->deliveries().delivered;
  pace_.backlog = plan_.users_rounds()(offers.due - std::min(offers.due, delivered));
  for (const auto& [lag, rounds] : lags) pace_.lag = std::max(pace_.lag, lag);
  const std::lock_guard lock(mutex_);
  figures_.checking_cpu_seconds += checking - std::exchange(checking_cpu_seconds_, checking);
  if (is_excused_) figures_.refused_after_moves += offers.refused - offers_.refused;
  offers_ = offers;
  uint64_t& worst_us = figures_.timeline.later_worst_lag_us;
  for (const auto& [lag, rounds] : lags)
    worst_us = std::max<uint64_t>(worst_us, std::max(lag, Duration()) / std::chrono::microseconds(1));
  if (!lags.empty() && std::exchange(awaits_first_, false))
    figures_.longest_move =
        std::max(figures_.longest_move, std::min(now - *vacant_since_, lags.front().first));
  if (is_excused_ && now >= *vacant_since_ + JobPolicy::kMoveExcuse) {
    take_delays();
    is_excused_ = false;
  }
  const Time stop = clock_.stop.value_or(Time::max());
  const Time until = std::min(own_time(now), stop);
  if (stage_ == Stage::kFeeding) figures_.clocked_seconds = to_seconds(until - clock_.start);
  if (own_time(now) <= stop) figures_.delivered_by_stop = delivered;
  add_samples(until, offers, delivered);
}

void JobStream::add_samples(Time now, const Offers& offers, Round delivered) {
  StreamTimeline& timeline = figures_.timeline;
  const std::optional<RoundClock> clock = plan_.clock(clock_.start);
  for (Time end; (end = clock_.start + from_seconds(timeline.next_s())) <= now;) {
    // While no generator had the stream, the clock went on and nothing was delivered.
    const bool is_missed = clock && vacant_since_ && now - end > 2 * JobPolicy::kPoll;
    const Round due = is_missed ? std::min(clock->due_by(end), offers.due) : offers.due;
    timeline.add({due, due - std::min(due, delivered), figures_.offers.refused + offers.refused,
                  std::exchange(timeline.later_worst_lag_us, 0)});
  }
}

void JobStream::take_delays() {
  const Delays delays = checker_->take_delays();
  (is_excused_ ? figures_.lag_after_moves : figures_.lag).add(delays.lag);
  figures_.age.add(delays.age);
  figures_.late.add(delays.late);
  figures_.longest_gap = std::max(figures_.longest_gap, delays.longest_gap);
  figures_.last_arrival_s = std::max(figures_.last_arrival_s, to_seconds(delays.last_arrival - clock_.start));
}

Cursor JobStream::make_cursor() {
  const Histogram making = feeder_->take_making_delays();
  const std::lock_guard lock(mutex_);
  take_delays();
  if (Checker::Saved checked = checker_->save();
      checked.deliveries.position >= figures_.checker.deliveries.position)
    figures_.checker = std::move(checked);
  Offers& offers = figures_.offers = earlier_offers_;
  offers += offers_;
  // These two count from the start of the stream, and may be a tick behind the checker.
  offers.acknowledged = std::max(offers_.acknowledged, figures_.checker.deliveries.position.round);
  offers.due = std::max(offers_.due, offers.acknowledged);
  figures_.making.add(making);
  ack_delays_.pop_all([this](const Histogram& delays) { figures_.ack.add(delays); });
  acks_wanted_ = true;
  return figures_.cursor();
}

}  // namespace seamgrid
