#include "sweep/run/reader.h"

#include "sweep/check/reference_sampler.h"
#include "sweep/run/cpu_sample.h"

namespace seamgrid {
namespace {

/// One task takes about this much and leaves the rest to another, so a fast stream spreads over the workers.
constexpr size_t kBytesPerTask = 64 << 10;
constexpr size_t kBatchesPerTask = 256;
/// A cursor costs a write on every replica, but nodes keep whatever is after it.
constexpr Duration kConfirmEvery = std::chrono::seconds(1);
constexpr uint64_t kConfirmEveryDefects = 8 << 20;

}  // namespace

Reader::Reader(Checker& checker, Workers& workers, std::function<void(const std::exception&)> on_error)
    : checker_(checker), workers_(workers), on_error_(std::move(on_error)) {}

void Reader::start(std::unique_ptr<Consumer> consumer) {
  const std::lock_guard lock(mutex_);
  consumer_ = std::move(consumer);
  // If all streams confirmed in step, nodes would discard a second of journal at once, which stalls the disk.
  const Time now = workers_.now();
  confirmed_at_ =
      now - Duration(Scaled(RoundRandom::mix(now.time_since_epoch().count()), kConfirmEvery.count()).choice);
  notify();
}

void Reader::notify() {
  if (!is_stalled() && !posted_.exchange(true)) workers_.post([this] { read(); });
}

void Reader::set_stalled(bool stalled, Round but_until) {
  const Round before = stalled_from_.exchange(stalled ? but_until : UINT64_MAX);
  if (read_until_ < before || is_stalled()) return;
  waiting_since_ = Time::max();
  notify();
}

void Reader::abandon() {
  const std::lock_guard lock(mutex_);
  consumer_ = nullptr;
}

double Reader::cpu_seconds() {
  const std::lock_guard lock(mutex_);
  return cpu_seconds_;
}

std::optional<Time> Reader::waiting_since() const {
  const Time since = waiting_since_;
  return since == Time::max() || is_stalled() ? std::nullopt : std::optional(since);
}

std::optional<Reader::Arrival> Reader::next_arrival() {
  if (!waiting_) {
    std::optional<CorrectionBatch> batch = consumer_->read(Duration::zero());
    if (!batch) return std::nullopt;
    waiting_ = {*std::move(batch), workers_.now()};
  }
  if (may_judge_) {
    if (waiting_since_.load() == Time::max())
      waiting_since_ = workers_.now();  // First, so that no `reconsider` is missed.
    if (!may_judge_(waiting_->batch)) return std::nullopt;
    waiting_since_ = Time::max();
  }
  return std::exchange(waiting_, std::nullopt);
}

void Reader::read() try {
  std::vector<Arrival> arrivals;
  posted_ = false;
  std::unique_lock lock(mutex_);
  for (size_t bytes = 0; consumer_ && !is_stalled();) {
    if (finds_gaps_ && !waiting_) break;  // Or corrections would queue here unseen, with no lag.
    if (bytes >= kBytesPerTask || arrivals.size() == kBatchesPerTask) {
      notify();
      break;
    }
    std::optional<Arrival> arrival = next_arrival();
    if (!arrival) break;
    read_until_ = arrival->batch.extent.first.round + arrival->batch.extent.rounds;
    bytes += arrival->batch.edges.size();
    arrival->place = findings_.reserve();
    arrivals.push_back(*std::move(arrival));
  }
  if (arrivals.empty()) return;
  lock.unlock();
  const CpuSample cpu(workers_);
  for (Arrival& arrival : arrivals) arrival.findings = checker_.examine(arrival.batch, arrival.time);
  const double used = cpu.seconds();
  if (budget_ != nullptr && used > 0) budget_->charge(used);
  lock.lock();
  cpu_seconds_ += used;
  if (!consumer_ || is_torn_) return;  // The checker may have been told to forget these rounds.
  for (Arrival& arrival : arrivals) findings_.fill(arrival.place, std::move(arrival.findings));
  if (checker_.has_gaps()) {
    if (!std::exchange(finds_gaps_, true)) gap_workers_->post([this] { accept_with_gaps(); });
    return;
  }
  while (findings_.front() != nullptr) {
    const Findings findings = std::move(*findings_.front());
    findings_.pop();
    accept(findings);
  }
  confirm_locked(arrivals.back().time);
} catch (const std::exception& error) {
  on_error_(error);
}

void Reader::accept(const Findings& findings) {
  is_torn_ = true;
  checker_.accept(findings);
  unconfirmed_defects_ += findings.defects;
  is_torn_ = false;
}

void Reader::accept_with_gaps() try {
  std::unique_lock lock(mutex_);
  finds_gaps_ = consumer_ && findings_.front() != nullptr;
  if (!finds_gaps_) return notify();
  if (gap_budget_ != nullptr && !gap_budget_->charge(0))
    return gap_workers_->post_at(workers_.now() + CoreBudget::kRest, [this] { accept_with_gaps(); });
  const Findings findings = std::move(*findings_.front());
  findings_.pop();
  lock.unlock();
  const double before = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  checker_.find_gaps(findings);
  if (gap_budget_ != nullptr) gap_budget_->charge(cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) - before);
  lock.lock();
  if (!consumer_) return;
  accept(findings);
  confirm_locked(workers_.now());
  gap_workers_->post([this] { accept_with_gaps(); });
} catch (const std::exception& error) {
  on_error_(error);
}

void Reader::confirm(Time now) {
  const std::lock_guard lock(mutex_);
  confirm_locked(now);
}

void Reader::flush(Time deadline) {
  const std::lock_guard lock(mutex_);
  confirm_locked(confirmed_at_ + kConfirmEvery);
  if (consumer_) consumer_->flush(deadline - workers_.now());
}

void Reader::confirm_again() {
  const std::lock_guard lock(mutex_);
  if (consumer_) consumer_->confirm(make_cursor_());
}

void Reader::confirm_if_sound() {
  const std::lock_guard lock(mutex_);
  if (consumer_ && !is_torn_) consumer_->confirm(make_cursor_());
}

Blob Reader::read_if_sound(const std::function<Blob()>& make) {
  const std::lock_guard lock(mutex_);
  return is_torn_ ? Blob() : make();
}

bool Reader::all_saved() {
  const std::lock_guard lock(mutex_);
  return consumer_ && consumer_->flush(Duration::zero());
}

void Reader::confirm_locked(Time now) {
  if (!consumer_ || is_torn_ ||
      (now < confirmed_at_ + kConfirmEvery && unconfirmed_defects_ < kConfirmEveryDefects))
    return;
  const Deliveries seen = checker_.deliveries();
  if (seen.position == confirmed_) return;
  consumer_->confirm(make_cursor_ ? make_cursor_()
                                  : StreamCount{seen.tally, checker_.failed_shots(), 0, seen.spans}.cursor_at(
                                        seen.position));
  confirmed_ = seen.position;
  unconfirmed_defects_ = 0;
  confirmed_at_ = now;
}

}  // namespace seamgrid
