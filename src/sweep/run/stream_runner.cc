#include "sweep/run/stream_runner.h"

#include "base/error.h"

namespace seamgrid {
namespace {

/// After the clock stops, the batches that were on their way get this long before they are abandoned.
constexpr Duration kGrace = std::chrono::seconds(2);

}  // namespace

StreamRunner::StreamRunner(const StreamPlan& plan, Workers& workers, const Extras& extras)
    : plan_(plan),
      extras_(extras),
      working_(&workers, {reinterpret_cast<const uint8_t*>(this), sizeof *this}),
      finding_gaps_(extras.gap_workers != nullptr ? extras.gap_workers : &workers) {}

StreamRunner::~StreamRunner() {
  working_.stop();
  finding_gaps_.stop();
  drop();
}

void StreamRunner::on_readable() {
  if (Reader* const reader = to_notify_) reader->notify();
}

void StreamRunner::on_acknowledged(Round end) {
  raise_acknowledged(end);
  acks_.on_acknowledged(end, working_.now());
}

void StreamRunner::raise_acknowledged(Round end) {
  for (Round known = acknowledged_; known < end && !acknowledged_.compare_exchange_weak(known, end);)
    continue;
  if (Reader* const reader = to_notify_) reader->reconsider();
}

void StreamRunner::set_clock(Checker::Options options, std::optional<Time> stop) {
  const BatchSchedule schedule(plan_, options.run_start, stop);
  checker_.emplace(plan_, std::move(options));
  feeder_.emplace(plan_, schedule, *checker_, acks_, working_);
  feeder_->keep_within(extras_.budget);
  reader_.emplace(*checker_, working_, [this](const std::exception&) {
    const std::lock_guard lock(mutex_);
    if (!read_failure_) read_failure_ = std::current_exception();
  });
  reader_->find_gaps_on(finding_gaps_, extras_.gap_budget);
  reader_->charge_to(extras_.budget);
  to_notify_ = &*reader_;
}

void StreamRunner::resume(const Checker::Saved& saved, const Extent& last) {
  raise_acknowledged(last.end().round);
  checker_->resume(saved, last, working_.now());
  feeder_->resume(last);
  deliveries_ = saved.deliveries;
}

void StreamRunner::start(std::unique_ptr<Producer> producer, std::unique_ptr<Consumer> consumer) {
  SG_CHECK(stage_ == Stage::kUnstarted);
  stage_ = Stage::kFeeding;
  producer_ = std::move(producer);
  if (!producer_) reader_->set_stalled(true);
  reader_->start(std::move(consumer));
  if (producer_) feeder_->start(producer_);
}

void StreamRunner::look(Time now) {
  // Deliveries first, so that they are never ahead of the offers.
  deliveries_ = checker_->deliveries();
  offers_ = feeder_->offers(now);
  raise_acknowledged(offers_.acknowledged);
  offers_.acknowledged = acknowledged_;
}

void StreamRunner::check_reading() {
  const std::lock_guard lock(mutex_);
  if (read_failure_) std::rethrow_exception(read_failure_);
}

void StreamRunner::step(Time now) {
  reader_->confirm(now);
  if (abandons_rest(now)) {
    feeder_->abandon();
    stage_ = Stage::kClosing;
  }
  if (stage_ == Stage::kSealing) return go_on_once_sealed();
  if (stage_ == Stage::kClosing) return drain_once_closed();
  if (stage_ == Stage::kFeeding && offers_.finished && offers_.obstacle.empty()) return end_feeding();
  if (stage_ == Stage::kDraining && deliveries_.position.round >= end_) {
    raise_acknowledged(offers_.acknowledged = end_);
    stage_ = Stage::kDrained;
  }
}

void StreamRunner::stop_clock(Time time) {
  stopped_at_ = time;
  feeder_->stop_clock(time);
}

bool StreamRunner::abandons_rest(Time now) const {
  if (stage_ == Stage::kUnstarted || stage_ == Stage::kDrained || !producer_ || now - kGrace < stopped_at_)
    return false;
  return stage_ != Stage::kDraining || offers_.acknowledged < end_ || !offers_.obstacle.empty();
}

void StreamRunner::end_feeding() {
  if (!offers_.complete && !feeder_->seal()) return;
  end_ = offers_.taken;
  stage_ = Stage::kDraining;
}

void StreamRunner::seal_and_go_on() {
  SG_CHECK(!offers_.obstacle.empty() && (stage_ == Stage::kFeeding || stage_ == Stage::kDraining));
  stage_ = Stage::kSealing;
}

void StreamRunner::go_on_once_sealed() {
  producer_->abandon();
  const std::optional<Position> end = producer_->seal(Duration::zero());
  if (!end) return;
  if (std::exchange(restarted_at_, end) == end) throw Error("{}", offers_.obstacle);
  feeder_->restart(*end);
  stage_ = Stage::kFeeding;
}

void StreamRunner::drain_once_closed() {
  producer_->abandon();
  const std::optional<Position> end = producer_->close(Duration::zero());
  if (!end) return;
  end_ = end->round;
  raise_acknowledged(end_);
  producer_ = nullptr;
  stage_ = Stage::kDraining;
}

Position StreamRunner::stop_feeding() {
  feeder_->abandon();
  return producer_->next();
}

void StreamRunner::drop_producer() {
  if (feeder_) feeder_->abandon();
  producer_ = nullptr;
}

void StreamRunner::drop() {
  if (!checker_) return;
  drop_producer();
  reader_->abandon();
  checker_->withdraw_from(0);
  checker_->end_comparisons();
}

}  // namespace seamgrid
