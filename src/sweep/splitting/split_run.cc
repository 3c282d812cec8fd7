#include "sweep/splitting/split_run.h"

#include "base/error.h"
#include "base/log.h"
#include "base/thread_rank.h"
#include "sweep/check/reference_sampler.h"
#include "sweep/splitting/splitter.h"

namespace seamgrid {

struct SplitRun::Tools {
  const Splitter& splitter_of(const ShotSource& source) {
    const std::lock_guard lock(building);
    return splitter ? *splitter : splitter.emplace(source, tables.emplace(source.device->model));
  }

  std::mutex building;
  std::optional<KernelModel> tables;
  std::optional<Splitter> splitter;
};

SplitRun::Point::Point(const SplitPoint& point)
    : name(point.name),
      source(point.source),
      prefix(point.earlier, point.max_relative_error),
      dealt(point.earlier.finished) {}

SplitRun::SplitRun(const std::vector<SplitPoint>& points, RangeRun::Options options)
    : options_(std::move(options)) {
  const std::lock_guard lock(mutex_);
  for (const SplitPoint& point : points) points_.emplace_back(point);
  threads_.reserve(options_.threads);
  try {
    for (; running_ < options_.threads; ++running_) threads_.emplace_back([this] { work(); });
  } catch (const std::system_error& error) {
    if (running_ == 0) throw Error("can't start a thread to estimate rates: {}", error.what());
    log_warning("only {} of {} threads could be started: {}", running_, options_.threads, error.what());
  }
}

SplitRun::~SplitRun() { is_dropped_ = true; }

bool SplitRun::wait(Duration time) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, time, [&] { return running_ == 0; });
}

SplitProgress SplitRun::progress() const {
  const std::lock_guard lock(mutex_);
  SplitProgress progress = totals_;
  if (running_ != 0) progress.seconds = to_seconds(Clock::now() - start_);
  for (const Point& point : points_) {
    progress.tallies.push_back(point.prefix.tally());
    progress.points_done += point.prefix.is_done();
  }
  return progress;
}

bool SplitRun::is_over() const {
  return is_dropped_ || options_.is_interrupted() ||
         (options_.seconds && Clock::now() >= start_ + from_seconds(*options_.seconds));
}

void SplitRun::work() {
  if (options_.low_priority) set_thread_rank(ThreadRank::kSpare);
  std::unique_lock lock(mutex_);
  while (!is_over()) {
    if (Point* const point = neediest()) {
      run_next(*point, lock);
      changed_.notify_all();
    } else if (under_way_ != 0) {
      changed_.wait(lock);
    } else {
      break;
    }
  }
  totals_.seconds = to_seconds(Clock::now() - start_);
  --running_;
  changed_.notify_all();
}

SplitRun::Point* SplitRun::neediest() {
  const auto share_of = [](const Point& point) {
    constexpr double kLeastRunSeconds = 1e-3;
    return point.seconds + static_cast<double>(point.under_way) *
                               std::max(point.prefix.tally().run_seconds, kLeastRunSeconds);
  };
  Point* best = nullptr;
  for (Point& point : points_) {
    if (!point.is_over && (best == nullptr || share_of(point) < share_of(*best)) &&
        point.prefix.order(point.dealt))
      best = &point;
  }
  return best;
}

void SplitRun::run_next(Point& point, std::unique_lock<std::mutex>& lock) {
  const SplitOrder order = point.prefix.order(point.dealt++).value();
  if (!point.tools) point.tools = std::make_shared<Tools>();
  const std::shared_ptr tools = point.tools;
  ++point.under_way, ++under_way_;
  lock.unlock();
  const double start = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID);
  std::optional<SplitOutcome> outcome;
  std::string failure;
  try {
    outcome = tools->splitter_of(point.source).run(order, [&] { return point.is_over || is_over(); });
  } catch (const std::exception& error) {
    failure = point.name + ": " + error.what();
  }
  const double seconds = cpu_seconds_of(CLOCK_THREAD_CPUTIME_ID) - start;
  lock.lock();
  --point.under_way, --under_way_;
  point.seconds += seconds;
  totals_.cpu_seconds += seconds;
  if (outcome) {
    point.prefix.add(order, *outcome);
    ++totals_.runs;
    totals_.decoded += outcome->decoded;
  }
  if (failure.empty() && !point.prefix.is_done()) return;
  if (!point.is_over.exchange(true) && !failure.empty()) totals_.failures.push_back(failure);
  point.tools.reset();
}

}  // namespace seamgrid
