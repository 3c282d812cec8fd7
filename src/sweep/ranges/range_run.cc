#include "sweep/ranges/range_run.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "base/log.h"
#include "base/thread_rank.h"
#include "sweep/check/reference_sampler.h"

namespace seamgrid {
namespace {

// Work is in defects and rounds, of which a core does some tens of millions a second.

/// A range is at most this much, so that a stop is prompt, and at least this, so that dealing costs nothing.
constexpr double kMostRangeWork = 500e3;
constexpr double kLeastRangeWork = 20e3;
/// A thread keeps to its point, and its warm decoder, until that has had twice the work of another, or this
/// much more.
constexpr double kLeadWork = 10e6;

/// The CPU time that a comparison may take once nothing else is left to do.
constexpr double kLastComparisonSeconds = 0.5;

}  // namespace

double work_of_shot(const Model& model, Round shot_length) {
  return static_cast<double>(shot_length) * (1 + expected_defects(model.kind(shot_length / 2, shot_length)));
}

uint64_t RangeProgress::shots() const {
  uint64_t sum = 0;
  for (const StreamCount& count : counts) sum += count.shots;
  return sum;
}

RangeRun::Point::Point(const UnloggedPoint& point, size_t kept_failed_shots)
    : name(point.name),
      source(point.source),
      shot_work(work_of_shot(source.device->model, source.shot_length)),
      prefix(source, point.stop_rules, point.earlier, kept_failed_shots) {}

RangeRun::RangeRun(const std::vector<UnloggedPoint>& points, Options options) : options_(std::move(options)) {
  const std::lock_guard lock(mutex_);
  for (const UnloggedPoint& point : points) points_.emplace_back(point, options_.kept_failed_shots);
  threads_.reserve(options_.threads);
  try {
    for (; !points_.empty() && running_ < options_.threads; ++running_)
      threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  } catch (const std::system_error& error) {
    if (running_ == 0) throw Error("can't start a thread to count shots: {}", error.what());
    log_warning("only {} of {} threads could be started: {}", running_, options_.threads, error.what());
  }
}

bool RangeRun::wait(Duration time) {
  std::unique_lock lock(mutex_);
  return ended_.wait_for(lock, time, [&] { return running_ == 0; });
}

RangeProgress RangeRun::progress() const {
  const std::lock_guard lock(mutex_);
  RangeProgress progress = totals_;
  if (running_ != 0) progress.seconds = to_seconds(Clock::now() - start_);
  double work_done = 0;
  double work_left = 0;
  for (const Point& point : points_) {
    progress.counts.push_back(point.prefix.count());
    progress.points_done += point.prefix.is_done();
    work_done += static_cast<double>(point.prefix.count().shots) * point.shot_work;
    if (!point.has_failed) work_left += point.prefix.shots_left() * point.shot_work;
  }
  const double by_rules = work_done == 0 ? INFINITY : work_left / work_done * progress.seconds;
  progress.seconds_left = std::clamp(options_.seconds.value_or(INFINITY) - progress.seconds, 0.0, by_rules);
  return progress;
}

void RangeRun::work(const std::stop_token& stop) {
  if (options_.low_priority) set_thread_rank(ThreadRank::kSpare);
  Point* point = nullptr;
  std::optional<RangeDecoder> decoder;
  double thread_seconds = 0;
  while (!is_over(stop)) {
    const std::optional<Task> task = deal(point);
    if (!task) break;
    try {
      if (std::exchange(point, task->point) != task->point) {
        std::call_once(point->tables_built, [&] { point->tables.emplace(point->source.device->model); });
        decoder.emplace(point->source, *point->tables);
      }
      run(*task, *decoder, thread_seconds, stop);
    } catch (const std::exception& error) {
      const std::lock_guard lock(mutex_);
      if (task->compares) is_comparing_ = false;
      if (!std::exchange(point->has_failed, true))
        totals_.failures.push_back(point->name + ": " + error.what());
    }
  }
  const std::lock_guard lock(mutex_);
  totals_.seconds = to_seconds(Clock::now() - start_);
  if (--running_ == 0) ended_.notify_all();
}

std::optional<RangeRun::Task> RangeRun::deal(Point* last) {
  const std::lock_guard lock(mutex_);
  const auto turn_of = [&](const Point& point) {
    const double lead = &point == last ? std::min(point.work_dealt() / 2, kLeadWork) : 0;
    return point.wants_more() ? (point.work_dealt() - lead) / point.prefix.worth() : INFINITY;
  };
  Point& point = *std::ranges::min_element(points_, {}, turn_of);
  if (!point.wants_more()) return std::nullopt;

  // All threads together stay within half of what has been counted, so little is wasted past `max_errors`.
  const double counted = static_cast<double>(point.prefix.count().shots) * point.shot_work;
  const double work =
      std::clamp(counted / 2 / static_cast<double>(running_), kLeastRangeWork, kMostRangeWork);
  const uint64_t shots =
      std::min<uint64_t>(std::ceil(work / point.shot_work), point.prefix.end() - point.dealt);
  const bool compares =
      !is_comparing_ && totals_.reference_cpu_seconds <= ReferenceSampler::kShareOfCpu * totals_.cpu_seconds;
  is_comparing_ |= compares;
  return Task{&point, {std::exchange(point.dealt, point.dealt + shots), shots}, compares};
}

bool RangeRun::is_over(const std::stop_token& stop) const {
  return stop.stop_requested() || options_.is_interrupted() ||
         (options_.seconds && Clock::now() >= start_ + from_seconds(*options_.seconds));
}

Comparison RangeRun::compare(RangeDecoder& decoder, const RangeOutcome& outcome,
                             const std::stop_token& stop) const {
  double busy_until = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  Time looked_at = Clock::now();
  const auto gives_up = [&] {
    if (Clock::now() < looked_at + std::chrono::milliseconds(50)) return false;
    looked_at = Clock::now();
    const double now = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
    const std::lock_guard lock(mutex_);
    if (!is_over(stop) && std::ranges::any_of(points_, &Point::wants_more)) busy_until = now;
    return now > busy_until + kLastComparisonSeconds;
  };
  return decoder.compare_with_reference(outcome, RoundRandom::mix(looked_at.time_since_epoch().count()),
                                        gives_up);
}

void RangeRun::run(const Task& task, RangeDecoder& decoder, double& thread_seconds,
                   const std::stop_token& stop) {
  const auto lap = [&] {
    const double now = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
    return now - std::exchange(thread_seconds, now);
  };
  Point& point = *task.point;
  const RangeOutcome outcome = decoder.decode(task.range);
  const double seconds = lap();
  {
    // Later ranges count only after this one, so they must not wait for its comparison.
    const std::lock_guard lock(mutex_);
    point.prefix.add_seconds(seconds);
    point.prefix.add(outcome);
  }
  const Comparison comparison = task.compares ? compare(decoder, outcome, stop) : Comparison{};
  const double reference_seconds = task.compares ? lap() : 0;
  const Round wrong =
      outcome.unexplained * point.source.shot_length + (comparison.agrees ? 0 : comparison.rounds);

  const std::lock_guard lock(mutex_);
  if (wrong != 0 && totals_.wrong == 0) {
    log_error("{}: a correction among shots {} to {} {}", point.name, task.range.first,
              task.range.first + task.range.shots - 1,
              outcome.unexplained == 0 ? "is not the reference's" : "doesn't cancel its syndrome");
  }
  totals_.rounds += task.range.shots * point.source.shot_length;
  totals_.defects += outcome.defects;
  totals_.wrong += wrong;
  totals_.compared_with_reference += comparison.rounds;
  totals_.cpu_seconds += seconds + reference_seconds;
  totals_.reference_cpu_seconds += reference_seconds;
  if (task.compares) is_comparing_ = false;
}

}  // namespace seamgrid
