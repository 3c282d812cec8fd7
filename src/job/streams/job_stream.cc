#include "job/streams/job_stream.h"

#include "base/log.h"
#include "job/placement/takeover_policy.h"
#include "job/policy.h"
#include "job/streams/error_pacing.h"
#include "job/streams/resumption.h"

namespace seamgrid {
namespace {

/// Beyond these, the ledger draws a round again to check it.
constexpr Round kKeptRounds = 1 << 18;

}  // namespace

JobStream::JobStream(std::string name, StreamPlan plan, std::shared_ptr<PointCounts> checkers_point,
                     Origin origin, Open open, RunWorkers& workers, GapThreads* gaps, CoreBudget* budget)
    : HeldStream(std::move(name), std::move(plan), origin),
      checkers_point_(std::move(checkers_point)),
      gap_room_(gaps != nullptr ? &gaps->room : nullptr),
      workers_(workers.of(plan_.entry)),
      runner_(
          plan_, workers.of(plan_.entry),
          {budget, gaps != nullptr ? &gaps->workers : nullptr, gaps != nullptr ? &gaps->budget : nullptr}),
      bid_(name_, workers.blocking, [this, open = std::move(open)] { return attempt_bid(open); }) {}

std::optional<Client::Ends> JobStream::attempt_bid(const Open& open) {
  // The checker would otherwise build this on the thread that ticks all streams.
  if (plan_.entry.gaps)
    checkers_point_->gap_graph.kept(plan_.device->model, plan_.entry.rule, plan_.shot_length, gap_room_);
  return open([this] { runner_.on_readable(); }, [this](Round end) { runner_.on_acknowledged(end); });
}

void JobStream::start(Time now, const RunClock& clock) {
  runner_.set_clock({.name = name_,
                     .run_start = clock.start,
                     .kept_rounds = kKeptRounds,
                     .stagger = clock.stagger,
                     .gap_room = gap_room_,
                     .point = checkers_point_},
                    clock.stop);
  Client::Ends& ends = bid_.ends();
  const Cursor saved = ends.consumer->saved();
  // As when another generator has come and gone between the two bids.
  if (const Round end = ends.last ? ends.last->end().round : 0; saved.position.round > end)
    return give_up(fmt::format("its cursor is at round {}, and its end at {}", saved.position.round, end));
  is_lost_ = has_lost_its_counts(saved, ends.last);
  if (is_lost_) return drop();
  StreamFigures figures = resume(clock, now);
  if (figures.done) return drop();
  const std::string failure = figures.failure;
  resumed_at_ = figures.checker.deliveries.position.round;
  if (ends.read_from) ends.read_from(figures.checker.deliveries.position);

  clock_.emplace(plan_, clock, figures.clocked_seconds, now);
  statistics_.emplace(plan_, *clock_, checker(), std::move(figures), origin_.generator, vacant_since_);
  all_saved_at_ = now;
  runner_.reader().save_cursors_from([this] { return make_cursor(); });
  runner_.reader().judge_only_if([this](const CorrectionBatch& batch) { return may_judge(batch); });
  set_pace(now);
  runner_.start(failure.empty() ? std::move(ends.producer) : nullptr, std::move(ends.consumer));
  stage_ = Stage::kRunning;
  if (!failure.empty()) finish(failure);
}

StreamFigures JobStream::resume(const RunClock& clock, Time now) {
  const Cursor saved = bid_.ends().consumer->saved();
  const std::optional<Extent>& last = bid_.ends().last;
  const Position end = last ? last->end() : Position();
  StreamFigures figures;
  try {
    figures = figures_in(saved);
    check_cursor(plan_, saved.position, figures, end);
    take_baton(figures, end);
    if (last) check_end(plan_, *last, clock, now);
  } catch (const Error& error) {
    figures.failure = error.what();
    figures.checker.deliveries.position = saved.position;
  }
  try {
    runner_.resume(figures.checker, last.value_or(Extent{.shot_length = plan_.shot_length}));
  } catch (const Error& error) {
    figures.failure = error.what();
  }
  return figures;
}

bool JobStream::may_judge(const CorrectionBatch& batch) {
  const Extent& extent = batch.extent;
  if (extent.rounds == 0) return true;
  return std::max(batch.depends_until, extent.first.round + extent.rounds) <= runner_.acknowledged() &&
         (plan_.shot_length != kEndless || extent.shot_length == kEndless ||
          checker().expects_shots_of(extent.shot_length));
}

void JobStream::step(Time now) {
  if (stage_ == Stage::kStopped) return end_when_drained(now);
  Reader& reader = runner_.reader();
  const bool is_saved = reader.all_saved();  // It throws if another generator has the cursor.
  if (is_saved) all_saved_at_ = now;
  if (stage_ == Stage::kSavingLast) return is_saved ? drop() : void();
  runner_.look(now);
  if (std::string trouble = check_feeding(); !trouble.empty()) return give_up(std::move(trouble));
  const Offers& offers = runner_.offers();
  if (!plan_.entry.rate && clock_->keep_time(now, offers.acknowledged, runner_.deliveries().position.round,
                                             is_saved && held_from_ != 0))
    reader.confirm_if_sound();
  set_pace(now);
  note(now);
  try {
    runner_.check_reading();
  } catch (const Error& error) {  // The cluster's word. Any other exception is this machine's own trouble.
    return finish(error.what());
  }

  // A producer that is held waits for the errors of all that it has sent.
  const Round to_read = offers.taken >= held_from_
                            ? offers.taken
                            : plan_.read_in_a_stall(offers.taken, leeway_.value_or(Leeway{}).uncounted);
  reader.set_stalled(
      clock_->own_time(now) < clock_->stop() && !offers.finished && clock_->consumer_stalls(now), to_read);
  runner_.step(now);
  if (plan_.entry.rate && is_saved) save_figures_if_stuck(now);
  if (runner_.stage() == StreamRunner::Stage::kDrained && checker().end_comparisons()) return finish("");
  if (is_feeding() && release_ && release_->try_to_stop(now)) stage_ = Stage::kStopped;
}

std::string JobStream::check_feeding() {
  const Offers& offers = runner_.offers();
  if (offers.is_own_trouble) return offers.obstacle;
  // Even a shot that has no room may get it, from the user's other streams or from a higher limit.
  if (offers.lacks_room) throw ShotLacksRoom("{}", offers.obstacle);
  if (!offers.obstacle.empty()) throw Error("{}", offers.obstacle);
  const std::optional<Time> since = runner_.reader().waiting_since();
  if (!since) return {};
  runner_.producer().next();  // It throws if it is known to be fenced, which an idle one may never be.
  if (workers_.now() <= *since + JobPolicy::kAwaitOwnRounds) return {};
  return "it has corrections of rounds that this generator didn't send";
}

void JobStream::set_pace(Time now) {
  held_from_ = UINT64_MAX;
  if (leeway_)
    held_from_ =
        first_held_round(plan_, *clock_, *leeway_, runner_.offers().taken, runner_.deliveries(), now);
  runner_.feeder().set_pace({held_from_, clock_->time_used()});
}

void JobStream::save_figures_if_stuck(Time now) {
  if (now < last_look_.at + TakeoverPolicy::kCursorAge) return;
  const Look look{now, runner_.offers().due, runner_.deliveries().position.round};
  const Look before = std::exchange(last_look_, look);
  if (look.delivered == before.delivered && look.due != before.due) runner_.reader().confirm_if_sound();
}

void JobStream::release(Time now) {
  if (is_feeding() && !release_) release_.emplace(plan_, *clock_, runner_, now);
}

void JobStream::end_when_drained(Time now) {
  runner_.look(now);
  if (release_->awaits_more(now)) return;
  runner_.reader().set_stalled(true);
  note(now);
  own_baton_ = spare_baton();
  stage_ = Stage::kOver;
}

Blob JobStream::spare_baton() try {
  if (!is_feeding() && stage_ != Stage::kStopped) return {};
  // A stream that goes on saves its other figures in its cursors.
  const bool is_brief = is_feeding();
  return runner_.reader().read_if_sound(
      [&] { return is_brief ? statistics_->brief().baton() : Blob(make_cursor().state); });
} catch (const std::exception&) {
  return {};  // Saving the cursor will meet the same trouble.
}

Spell JobStream::spell(Time now) const {
  const Stage stage = this->stage();
  if (stage <= Stage::kOpened) return spell_before_start(now);
  const Offers& offers = runner_.offers();
  const Duration behind = now - std::min(offers.owed_from, now);
  Spell spell{.stage = stage == Stage::kStopped ? Spell::Stage::kStopped : Spell::Stage::kHolding,
              .waited = std::max(behind, now - all_saved_at_)};
  if (!is_feeding()) return spell;
  spell.stage = Spell::Stage::kFeeding;
  if (plan_.entry.rate) spell.behind = std::max(behind, offers.last_ack_delay);
  return spell;
}

Time JobStream::rests_until(Time now, Duration longest_rest) const {
  const bool is_calm = is_feeding() && plan_.entry.rate && !plan_.entry.consumer_stall && !leeway_ &&
                       !release_ && !runner_.offers().finished &&
                       spell(now).waited < TakeoverPolicy::kPromptCommit &&
                       runner_.offers().last_ack_delay < TakeoverPolicy::kPromptCommit;
  return is_calm ? std::clamp(statistics_->next_look(), now, now + longest_rest) : now;
}

bool JobStream::is_moving() const {
  if (stage() <= Stage::kOpened) return origin_.vacant_since.has_value();
  return stage_ == Stage::kStopped || (is_feeding() && release_);
}

void JobStream::finish(std::string failure) {
  if (!failure.empty()) log_error("the stream {} can't go on: {}", name_, failure);
  runner_.feeder().abandon();
  statistics_->finish(std::move(failure));
  runner_.reader().confirm_again();
  stage_ = Stage::kSavingLast;
}

void JobStream::drop() {
  if (stage() == Stage::kBidding) return;
  runner_.drop();
  bid_.ends() = {};
  stage_ = Stage::kOver;
}

void JobStream::note(Time now) {
  statistics_->note(now, {runner_.offers(), runner_.reader().cpu_seconds(), is_feeding()});
}

Cursor JobStream::make_cursor() {
  return statistics_->figures(runner_.feeder().take_making_delays(), runner_.acks().take_handed()).cursor();
}

}  // namespace seamgrid
