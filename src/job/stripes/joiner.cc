#include "job/stripes/joiner.h"

#include "base/log.h"
#include "job/policy.h"
#include "job/streams/resumption.h"

namespace seamgrid {

Joiner::Joiner(std::string name, StreamPlan plan, std::shared_ptr<PointCounts> checkers_point, Origin origin,
               Open open, RunWorkers& workers, SendStripeMessage send, uint64_t undecoded_bytes)
    : HeldStream(std::move(name), std::move(plan), origin),
      checkers_point_(std::move(checkers_point)),
      timer_(&workers.prompt),
      send_(std::move(send)),
      undecoded_bytes_(undecoded_bytes),
      bid_(name_, workers.blocking, [open = std::move(open)] { return open([] {}, [](Round) {}); }) {}

void Joiner::start(Time now, const RunClock& clock) {
  const Cursor saved = bid_.ends().consumer->saved();
  schedule_.emplace(plan_, clock.start, clock.stop);
  StreamFigures figures;
  Round saved_round = 0;
  try {
    figures = figures_in(saved);
    saved_round = figures.checker.deliveries.position.round;
    take_baton(figures, {UINT64_MAX});
    // Only now, since the lead takes no cursor that has counted less than the one before.
    if (bid_.ends().last) throw Error("someone has added rounds to it, or closed it");
  } catch (const Error& error) {
    figures.failure = error.what();
  }
  if (figures.done) return drop();
  failure_ = figures.failure;
  const Deliveries& counted = figures.checker.deliveries;
  resumed_at_ = confirmed_ = acknowledged_ = counted.position.round;
  confirmed_defects_ = counted.defects;
  sent_again_ = sent_again_before_ = figures.stripes_sent_again;
  checker_.emplace(
      plan_,
      Checker::Options{
          .name = name_, .run_start = clock.start, .stagger = clock.stagger, .point = checkers_point_});
  checker_->resume(figures.checker, {.first = counted.position, .shot_length = plan_.shot_length}, now);
  clock_.emplace(plan_, clock, 0, now);
  statistics_.emplace(plan_, *clock_, *checker_, std::move(figures), origin_.generator, vacant_since_);
  all_saved_at_ = now;
  stage_ = Stage::kRunning;

  const std::lock_guard lock(mutex_);
  saved_ = saved_round;
  dealer_.emplace(StripeLayout{*plan_.striping, schedule_->planned_end()}, plan_.device->model.windowing(),
                  *clock_->rounds(), plan_.device->peak_defects, undecoded_bytes_, resumed_at_);
  speak(now);
}

void Joiner::speak(Time now) {
  send_(std::nullopt, JoinerWord{saved_, (timer_.now() - clock_->times().start).count()});
  spoke_at_ = now;
}

bool Joiner::on_stripe_message(NodeId from, StripeMail::Message message) {
  const std::lock_guard lock(mutex_);
  if (!dealer_) return false;
  dealer_->on_news(from, std::get<SubstreamNews>(std::move(message)), timer_.now());
  while (std::optional<SegmentFindings> segment = dealer_->take_next())
    accept(*std::move(segment), timer_.now());
  deal();
  return false;
}

void Joiner::deal() {
  for (const auto& [node, order] : dealer_->deal(timer_.now())) send_(node, order);
  if (dealer_->next_look() >= deals_at_) return;
  deals_at_ = dealer_->next_look();
  timer_.post_at(deals_at_, [this, at = deals_at_] {
    const std::lock_guard lock(mutex_);
    if (!dealer_ || at != deals_at_) return;
    deals_at_ = Time::max();
    deal();
  });
}

void Joiner::accept(SegmentFindings segment, Time now) {
  Findings findings{.extent = segment.extent,
                    .arrived = now,
                    .fault = std::move(segment.fault),
                    .carried_in = segment.carried_in,
                    .carried_out = segment.carried_out,
                    .mistakes = std::move(segment.mistakes),
                    .defects = segment.defects,
                    .multi_unit_defects = segment.multi_unit_defects};
  if (findings.fault.empty() && (findings.mistakes.size() != observable_words(plan_.device->model) ||
                                 segment.segment.window.end <= segment.segment.begin))
    findings.fault = "its findings are malformed";
  // Its generator's clock may be ahead of this one. It was due by the earlier, so no lag can hide between
  // them.
  const Round last = segment.extent.first.round + segment.segment.window.end - segment.segment.begin - 1;
  const Duration ahead = clock_->rounds()->due(last) - (segment.arrived - Duration(segment.lag_ns));
  date_segment(segment.segment, *plan_.clock(clock_->times().start - std::max(ahead, Duration())), findings);
  checker_->accept(findings);
}

void Joiner::step(Time now) {
  if (stage_ == Stage::kStopped) {
    stage_ = Stage::kOver;
    return;
  }
  const bool is_saved = bid_.ends().consumer->flush(Duration::zero());  // It throws if it is fenced.
  if (is_saved) all_saved_at_ = now;
  if (stage_ == Stage::kSavingLast) return is_saved ? drop() : void();

  std::unique_lock lock(mutex_);
  if (is_saved && confirmed_at_ != Time()) saved_ = confirmed_;
  if (now >= spoke_at_ + JobPolicy::kJoinerSpeaksEvery) speak(now);
  if (failure_.empty()) failure_ = dealer_->failure();
  sent_again_ = sent_again_before_ + dealer_->dealt_again();
  const Round refused = dealer_->refused();
  if (is_released_) dealer_.reset();
  lock.unlock();

  // Findings come only of rounds that are saved.
  const Round saved = checker_->deliveries().position.round;
  const Round saved_before = std::exchange(acknowledged_, saved);
  statistics_->note(now,
                    {.offers = {.due = schedule_->due_by(now), .acknowledged = saved, .refused = refused},
                     .is_feeding = saved_before < schedule_->planned_end()});
  if (is_released_) {
    own_baton_ = spare_baton();
    stage_ = Stage::kStopped;
  } else if (is_saved) {
    confirm(now);
  }
}

void Joiner::confirm(Time now) {
  const Deliveries counted = checker_->deliveries();
  const bool is_at_end = counted.position.round >= schedule_->planned_end() || !failure_.empty();
  if (!is_at_end && now < confirmed_at_ + JobPolicy::kJoinerConfirmsEvery &&
      counted.defects < confirmed_defects_ + JobPolicy::kJoinerConfirmsEveryDefects)
    return;
  // The substreams end once any replica shows the head as done. So by then a majority must have a cursor from
  // which no joiner needs them.
  if (has_confirmed_end_) {
    if (!failure_.empty()) log_error("the stream {} can't go on: {}", name_, failure_);
    statistics_->finish(failure_);
    stage_ = Stage::kSavingLast;
  }
  has_confirmed_end_ = is_at_end;
  Cursor cursor = make_cursor();
  confirmed_ = std::exchange(cursor.position, {}).round;
  confirmed_defects_ = counted.defects;
  confirmed_at_ = now;
  bid_.ends().consumer->confirm(std::move(cursor));
}

Cursor Joiner::make_cursor() {
  StreamFigures figures = statistics_->figures({}, {});
  figures.failure = failure_;
  figures.stripes_sent_again = sent_again_;
  return figures.cursor(/*is_head=*/true);
}

void Joiner::release(Time /*now*/) { is_released_ = stage_ == Stage::kRunning; }

Blob Joiner::spare_baton() try {
  return stage_ == Stage::kRunning ? Blob(make_cursor().state) : Blob();
} catch (const std::exception&) {
  return {};  // Saving the cursor will meet the same trouble.
}

Spell Joiner::spell(Time now) const {
  if (stage() <= Stage::kOpened) return spell_before_start(now);
  return {.stage = stage_ == Stage::kRunning   ? Spell::Stage::kFeeding
                   : stage_ == Stage::kStopped ? Spell::Stage::kStopped
                                               : Spell::Stage::kHolding,
          .waited = now - all_saved_at_};
}

bool Joiner::is_moving() const {
  return stage() <= Stage::kOpened ? origin_.vacant_since.has_value() : is_released_;
}

void Joiner::drop() {
  if (stage() == Stage::kBidding) return;
  bid_.ends() = {};
  stage_ = Stage::kOver;
  const std::lock_guard lock(mutex_);
  dealer_.reset();
}

}  // namespace seamgrid
