#include "sweep/run/sweep_stream.h"

#include "base/error.h"
#include "base/log.h"
#include "control/http.h"
#include "sweep/run/stream_count.h"

namespace seamgrid {
namespace {

constexpr Duration kOpenAhead = std::chrono::seconds(5);

}  // namespace

SweepStream::SweepStream(StreamName name, const StreamPlan& plan, const StreamService& service,
                         RunWorkers& workers)
    : name_(std::move(name)),
      plan_(plan),
      service_(service),
      blocking_(workers.blocking),
      runner_(plan, workers.of(plan.entry), {}) {}

bool SweepStream::opens_early() const { return from_seconds(plan_.entry.start_s) <= kOpenAhead; }

void SweepStream::open() {
  const StreamOptions options{.rule = plan_.entry.rule,
                              .background = !plan_.entry.rate,
                              .on_acknowledged = [this](Round end) { runner_.on_acknowledged(end); },
                              .low_latency = plan_.entry.low_latency,
                              .substreams = plan_.entry.substreams,
                              .shot_length = plan_.shot_length};
  ends_.producer = service_.open_producer(name_, plan_.device->model, options);
  if (ends_.producer->next() != Position{}) throw Error("the stream {} is already in use", name_.name);
  ends_.consumer = service_.open_consumer(name_, [this] { runner_.on_readable(); });
  stage_ = Stage::kOpened;
}

void SweepStream::open_late() {
  try {
    open();
  } catch (const Unavailable& outage) {
    log_warning("the stream {} will be tried again: {}", name_.name, outage.what());
    half_opened_ = true;
  }
}

void SweepStream::start(Checker::Options options, std::optional<Time> run_stop) {
  run_start_ = options.run_start;
  runner_.set_clock(std::move(options), run_stop);
  tick(Clock::now());
}

bool SweepStream::fed() const {
  return drained() || (runner_.stage() == StreamRunner::Stage::kDraining && offers().obstacle.empty() &&
                       offers().acknowledged >= offers().taken);
}

void SweepStream::tick(Time now) {
  const bool is_busy = in_blocking_task_;  // First, so that what is seen next is no older than the last task.
  runner_.look(now);
  if (failed_) return runner_.feeder().abandon();
  if (is_busy) return;
  if (stage_ != Stage::kUnopened) return run(now);
  if (offers().finished) {
    stage_ = half_opened_ ? Stage::kDrained : Stage::kFinished;
  } else if (now + kOpenAhead >= run_start_ + from_seconds(plan_.entry.start_s)) {
    run_blocking([this] { open_late(); });
  }
}

void SweepStream::run(Time now) try {
  using enum StreamRunner::Stage;
  const bool has_stopped = runner_.has_stopped_by(now);
  runner_.reader().set_stalled(!has_stopped && plan_.consumer_stalls(now - run_start_),
                               plan_.read_in_a_stall(offers().taken));
  if (stage_ == Stage::kOpened) {
    runner_.start(std::move(ends_.producer), std::move(ends_.consumer));
    stage_ = Stage::kRunning;
    return;
  }
  runner_.check_reading();
  // Nodes seal the shot of a producer that was silent for long, as when its machine slept. And a shot that a
  // lowered limit leaves no room for is sealed here.
  if ((runner_.stage() == kFeeding || runner_.stage() == kDraining) && !offers().obstacle.empty() &&
      !has_stopped && may_seal())
    runner_.seal_and_go_on();
  const std::optional<Position> before = runner_.restarted_at();
  runner_.step(now);
  if (const std::optional<Position>& end = runner_.restarted_at(); end != before) {
    log_warning("the stream {} was sealed after {} rounds, and goes on with a new shot", name_.name,
                end->round);
    if (plan_.resumable) unstored_seals_.push_back(end->round);
  }
  if (stage_ != Stage::kRunning || runner_.stage() != kDrained) return;
  runner_.drop_producer();
  stage_ = Stage::kDrained;
} catch (const std::exception& error) {
  fail(error);
}

bool SweepStream::may_seal() {
  while (!unstored_seals_.empty() && unstored_seals_.front() <= stored_until_) unstored_seals_.pop_front();
  const bool must_wait = unstored_seals_.size() + 1 >= StreamCount::kSpansInCursor;
  if (!std::exchange(waits_for_store_, must_wait) && must_wait) {
    log_warning("the stream {} waits until the results are saved, since another seal would hide failed shots",
                name_.name);
  }
  return !must_wait;
}

void SweepStream::delete_if_drained() {
  if (in_blocking_task_ || failed_ || stage_ != Stage::kDrained) return;
  run_blocking([this] {
    runner_.reader().abandon();
    try {
      service_.delete_stream(name_);
      stage_ = Stage::kFinished;
    } catch (const Unavailable& outage) {
      log_debug("deleting the stream {} will be tried again: {}", name_.name, outage.what());
    }
  });
}

void SweepStream::leave(Time deadline) try {
  ends_ = {};
  runner_.drop_producer();
  runner_.reader().flush(deadline);
} catch (const Error& error) {
  log_debug("the last tally of {} isn't on the cluster: {}", name_.name, error.what());
}

void SweepStream::run_blocking(std::function<void()> task) {
  in_blocking_task_ = true;
  blocking_.post([this, task = std::move(task)] {
    try {
      task();
    } catch (const std::exception& error) {
      fail(error);
    }
    in_blocking_task_ = false;
  });
}

void SweepStream::fail(const std::exception& error) {
  failure_ = error.what();
  failed_ = true;
  log_error("the stream {} can't go on: {}", name_.name, failure_);
}

}  // namespace seamgrid
