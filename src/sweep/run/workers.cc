#include "sweep/run/workers.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <shared_mutex>
#include <utility>

#include "base/prefetch.h"
#include "base/stall_log.h"
#include "base/thread_rank.h"

namespace seamgrid {
namespace {

/// Each tick adds half of itself to a round's lag, twice. journal/decisions/sweep-threads.md has the cost of
/// others.
constexpr Duration kTick = std::chrono::microseconds(500);
/// A job's rounds wait for their client's links anyway. See journal/decisions/one-cadence.md.
constexpr Duration kTickForJobs = 2 * kTick;
constexpr Duration kLate = std::chrono::milliseconds(3);
/// A thread that is awake anyway calls for help sooner.
constexpr int kTicksOfBacklog = 2;
constexpr Duration kLateIfPrompt = std::chrono::microseconds(300);
constexpr Time kNever = Time::max();
constexpr Duration kSpan = std::chrono::milliseconds(2);

constexpr auto kLater = [](const auto& a, const auto& b) {
  return std::tie(a.due, a.order) > std::tie(b.due, b.order);
};

}  // namespace

struct Workers::Lane {
  Workers* const pool;
  const ByteView state;
  std::atomic<bool> is_open = true;
  std::shared_mutex running;
};

void Workers::Sleeper::ring() {
  rung = 1;
  syscall(SYS_futex, &rung, FUTEX_WAKE_PRIVATE, 1);
}

void Workers::Sleeper::wait() {
  const std::chrono::nanoseconds since = alarm.time_since_epoch();
  const timespec deadline{since / std::chrono::seconds(1), (since % std::chrono::seconds(1)).count()};
  syscall(SYS_futex, &rung, FUTEX_WAIT_BITSET_PRIVATE, 0, &deadline, nullptr, FUTEX_BITSET_MATCH_ANY);
  rung = 0;
}

Workers::Workers(const char* name, size_t threads, Priority priority)
    : tick_(priority == Priority::kPrompt           ? Duration(1)
            : priority == Priority::kClockedForJobs ? kTickForJobs
                                                    : kTick),
      late_(priority == Priority::kPrompt ? kLateIfPrompt : kLate),
      sleepers_(threads) {
  try {
    for (Sleeper& sleeper : sleepers_) {
      threads_.emplace_back([this, &sleeper, name, priority] {
        pthread_setname_np(pthread_self(), name);
        if (priority == Priority::kLow) set_thread_rank(ThreadRank::kBackground);
        if (priority < Priority::kNormal) set_thread_rank(ThreadRank::kAnswers);
        // By default an alarm may be 50 us late.
        if (priority == Priority::kPrompt) prctl(PR_SET_TIMERSLACK, 1UL);
        StallLog stalls = priority < Priority::kNormal ? StallLog() : StallLog(Duration());
        work(sleeper, stalls);
      });
    }
  } catch (const std::system_error&) {
    stop();  // Or those that did start would be waited for in vain.
    throw;
  }
}

Workers::Workers(Workers* pool, ByteView state) : loop_(pool->loop_), lane_(new Lane{pool, state}) {}

Workers::Workers(Loop& loop) : loop_(&loop), timer_(loop.make_timer([this] { run_due_on_loop(); })) {}

Workers::BatchLoad& Workers::batch_load() { return (lane_ ? *lane_->pool : *this).batch_load_; }

void Workers::post_at(Time time, Task task) {
  Workers& pool = lane_ ? *lane_->pool : *this;
  time = std::max(time, now());
  if (loop_ != nullptr) {
    if (pool.timer_ && (pool.tasks_.empty() || time < pool.tasks_.front().due)) pool.timer_->set(time);
    return pool.add_task({time, 0, std::move(task), lane_});
  }
  pool.posted_.push({time, 0, std::move(task), lane_});
  if (pool.next_look_.load() > time + pool.tick_) pool.ring();
}

void Workers::add_task(Timed timed) {
  timed.order = taken_++;
  const Time span_end = std::min(timed.due, kNever - kSpan) + (kSpan - timed.due.time_since_epoch() % kSpan);
  if (tasks_.empty()) horizon_ = span_end;
  if (span_end > horizon_) return later_[span_end].push_back(std::move(timed));
  tasks_.push_back(std::move(timed));
  std::ranges::push_heap(tasks_, kLater);
}

Workers::Timed Workers::take_first_task() {
  std::ranges::pop_heap(tasks_, kLater);
  Timed first = std::move(tasks_.back());
  tasks_.pop_back();
  if (tasks_.empty() && !later_.empty()) {
    auto span = later_.extract(later_.begin());
    horizon_ = span.key();
    tasks_ = std::move(span.mapped());
    std::ranges::make_heap(tasks_, kLater);
  }
  return first;
}

void Workers::run_due_on_loop() {
  while (!tasks_.empty() && tasks_.front().due <= now()) run(take_first_task());
  if (!tasks_.empty()) timer_->set(tasks_.front().due);
}

void Workers::run(Timed timed) {
  const Task task = std::move(timed.task);
  if (!timed.lane) return task();
  const std::shared_lock running(timed.lane->running);
  if (!timed.lane->is_open) return;  // Its state may have been freed.
  prefetch_with_parts(timed.lane->state.data(), timed.lane->state.size());
  task();
}

void Workers::stop() {
  if (lane_) {
    lane_->is_open = false;
    const std::lock_guard none_runs(lane_->running);
    return;
  }
  timer_.reset();
  Lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  for (Sleeper& sleeper : sleepers_) sleeper.ring();
  threads_.clear();
}

void Workers::ring() {
  if (Sleeper* const sleeper = to_ring_.exchange(nullptr)) sleeper->ring();
}

void Workers::work(Sleeper& self, StallLog& stalls) {
  Time last_start;  // What has waited since before then was in that task's stall.
  for (Lock lock(mutex_); !stopping_;) {
    look();
    const Time now = Clock::now();
    if (tasks_.empty() || tasks_.front().due > now) {
      sleep(self, lock);
      continue;
    }
    Timed timed = take_first_task();
    if (!tasks_.empty()) prefetch_object(tasks_.front().lane.get());
    // This task may take long, so the next must have a thread that will come for it.
    const bool needs_help =
        !tasks_.empty() &&
        (tasks_.front().due + std::min(late_, kTicksOfBacklog * std::max(tick_, kTick)) < now ||
         next_look_.load() > std::max(tasks_.front().due, now) + tick_);
    lock.unlock();
    if (needs_help) ring();
    stalls.begin(std::max(timed.due, std::exchange(last_start, now)));
    run(std::move(timed));
    stalls.end("a worker's task");
    lock.lock();
  }
}

void Workers::look() {
  // A thread that is awake will look soon, or else the next alarm stands in for it.
  const bool any_awake = asleep_.size() < sleepers_.size();
  next_look_ = first_alarm() - (any_awake ? late_ : Duration());
  to_ring_ = asleep_.empty() ? nullptr : asleep_.back();
  posted_.pop_all([this](Timed timed) { add_task(std::move(timed)); });
}

void Workers::sleep(Sleeper& self, Lock& lock) {
  self.alarm = alarm_for_a_sleeper();
  asleep_.push_back(&self);
  const uint64_t taken = taken_;
  look();
  if (taken_ == taken) {
    lock.unlock();
    self.wait();
    lock.lock();
  }
  std::erase(asleep_, &self);
}

Time Workers::alarm_for_a_sleeper() const {
  if (tasks_.empty()) return kNever;
  const Time due = tasks_.front().due;
  const Time tick = due + (tick_ - due.time_since_epoch() % tick_);
  const auto in_time =
      std::ranges::count_if(asleep_, [&](Sleeper* other) { return other->alarm <= tick + late_; });
  if (first_alarm() > tick) return tick;
  return in_time < 2 ? tick + late_ : kNever;
}

Time Workers::first_alarm() const {
  Time first = kNever;
  for (const Sleeper* sleeper : asleep_) first = std::min(first, sleeper->alarm);
  return first;
}

}  // namespace seamgrid
