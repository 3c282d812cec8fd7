#include "sweep/run/stream_run.h"

#include <algorithm>

#include "base/error.h"
#include "base/log.h"
#include "base/parallel.h"
#include "control/http.h"
#include "sweep/run/stream_count.h"

namespace seamgrid {
namespace {

using std::chrono::seconds;

constexpr Duration kOpenAhead = seconds(5);
/// After the clock stops, the batches that were on their way get this long before they are abandoned.
constexpr Duration kGrace = seconds(2);
constexpr Duration kCloseAttempt = seconds(5);

size_t working_threads() { return std::min<size_t>(2 + usable_cores() / 3, 16); }

}  // namespace

RunWorkers::RunWorkers(size_t streams)
    : clocked("clocked", working_threads(), Workers::Priority::kClocked),
      prompt("prompt", working_threads(), Workers::Priority::kPrompt),
      unclocked("unclocked", working_threads(), Workers::Priority::kLow),
      blocking("blocking", calls_at_once(streams)) {}

void RunWorkers::stop() {
  clocked.stop();
  prompt.stop();
  unclocked.stop();
  blocking.stop();
}

StreamRun::StreamRun(StreamName name, const StreamPlan& plan, const StreamService& service,
                     RunWorkers& workers)
    : name_(std::move(name)), plan_(plan), service_(service), workers_(workers) {}

bool StreamRun::opens_early() const { return from_seconds(plan_.entry.start_s) <= kOpenAhead; }

void StreamRun::open() {
  const StreamOptions options{.rule = plan_.entry.rule,
                              .background = !plan_.entry.rate,
                              .on_acknowledged = [this](Round end) { acks_.on_acknowledged(end); },
                              .low_latency = plan_.entry.low_latency};
  producer_ = service_.open_producer(name_, plan_.device->model, options);
  if (producer_->next() != Position{}) throw Error("the stream {} is already in use", name_.name);
  consumer_ = service_.open_consumer(name_, [this] {
    if (Reader* reader = to_notify_) reader->notify();
  });
  stage_ = Stage::kOpened;
}

void StreamRun::open_late() {
  try {
    open();
  } catch (const Unavailable& outage) {
    log_warning("the stream {} will be tried again: {}", name_.name, outage.what());
    half_opened_ = true;
  }
}

void StreamRun::start(Checker::Options options, std::optional<Time> run_stop) {
  run_start_ = options.run_start;
  Workers& workers = workers_.of(plan_.entry);
  const auto on_error = [this](const std::exception& error) { fail(error); };
  checker_.emplace(plan_, std::move(options));
  feeder_.emplace(plan_, BatchSchedule(plan_, run_start_, run_stop), *checker_, acks_, workers);
  to_notify_ = &reader_.emplace(*checker_, workers, on_error);
  tick(Clock::now());
}

void StreamRun::stop_clock(Time time) {
  run_stop_ = time;
  feeder_->stop_clock(time);
}

void StreamRun::look(Time now) {
  // Deliveries first, so that they are never ahead of the offers.
  deliveries_ = checker_->deliveries();
  offers_ = feeder_->offers(now);
  if (stage_ >= Stage::kDraining) offers_.acknowledged = sealed_end_;
}

void StreamRun::tick(Time now) {
  const bool busy =
      in_blocking_task_;  // Read first, so that what is seen next is no older than the last blocking task.
  look(now);
  if (failed_) return feeder_->abandon();
  if (busy) return;
  reader_->set_stalled(now < run_stop_ && plan_.consumer_stalls(now - run_start_),
                       plan_.read_in_a_stall(offers_.taken));
  try {
    reader_->confirm(now);
  } catch (const Error& error) {
    return fail(error);
  }
  switch (stage_) {
    case Stage::kUnopened:
      if (offers_.finished) {
        stage_ = half_opened_ ? Stage::kDrained : Stage::kFinished;
      } else if (now + kOpenAhead >= run_start_ + from_seconds(plan_.entry.start_s)) {
        run_blocking([this] { open_late(); });
      }
      break;
    case Stage::kOpened:
      reader_->start(std::move(consumer_));
      feeder_->start(producer_);
      stage_ = Stage::kFeeding;
      break;
    case Stage::kFeeding:
      feed(now);
      break;
    case Stage::kDraining:
      if (deliveries_.position.round >= sealed_end_) stage_ = Stage::kDrained;
      break;
    case Stage::kDrained:
    case Stage::kFinished:
      break;
  }
}

void StreamRun::delete_if_drained() {
  if (in_blocking_task_ || failed_ || stage_ != Stage::kDrained) return;
  run_blocking([this] {
    reader_->abandon();
    try {
      service_.delete_stream(name_);
      stage_ = Stage::kFinished;
    } catch (const Unavailable& outage) {
      log_debug("deleting the stream {} will be tried again: {}", name_.name, outage.what());
    }
  });
}

void StreamRun::leave(Time deadline) try {
  feeder_->abandon();
  producer_ = nullptr;
  reader_->flush(deadline);
} catch (const Error& error) {
  log_debug("the last tally of {} isn't on the cluster: {}", name_.name, error.what());
}

void StreamRun::feed(Time now) {
  if (!offers_.obstacle.empty() && now < run_stop_) {
    if (may_seal()) run_blocking([this, obstacle = offers_.obstacle] { restart(obstacle); });
    return;
  }
  const bool all_saved = offers_.finished && offers_.acknowledged == offers_.taken;
  if (!all_saved && now - kGrace < run_stop_) return;
  feeder_->abandon();
  if (all_saved && offers_.complete) {
    // The last batch ended its shot, so the corrections will all come.
    sealed_end_ = offers_.taken;
    stage_ = Stage::kDraining;
    producer_ = nullptr;
  } else {
    run_blocking([this] { close(); });
  }
}

bool StreamRun::may_seal() {
  while (!unstored_seals_.empty() && unstored_seals_.front() <= stored_until_) unstored_seals_.pop_front();
  const bool must_wait = unstored_seals_.size() + 1 >= StreamCount::kSpansInCursor;
  if (!std::exchange(waits_for_store_, must_wait) && must_wait) {
    log_warning("the stream {} waits until the results are saved, since another seal would hide failed shots",
                name_.name);
  }
  return !must_wait;
}

void StreamRun::restart(const std::string& obstacle) {
  producer_->abandon();
  const std::optional<Position> end = producer_->seal(kCloseAttempt);
  if (!end) return;
  if (std::exchange(restarted_at_, end) == end) throw Error("{}", obstacle);
  log_warning("the stream {} was sealed after {} rounds, and goes on with a new shot", name_.name,
              end->round);
  if (plan_.resumable) unstored_seals_.push_back(end->round);
  feeder_->restart(*end);
}

void StreamRun::close() {
  producer_->abandon();
  const std::optional<Position> end = producer_->close(kCloseAttempt);
  if (!end) return;
  sealed_end_ = end->round;
  producer_ = nullptr;
  stage_ = Stage::kDraining;
}

void StreamRun::run_blocking(std::function<void()> task) {
  in_blocking_task_ = true;
  workers_.blocking.post([this, task = std::move(task)] {
    try {
      task();
    } catch (const std::exception& error) {
      fail(error);
    }
    in_blocking_task_ = false;
  });
}

void StreamRun::fail(const std::exception& error) {
  std::call_once(failing_, [&] {
    failure_ = error.what();
    failed_ = true;
    log_error("the stream {} can't go on: {}", name_.name, failure_);
  });
}

}  // namespace seamgrid
