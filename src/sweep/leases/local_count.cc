#include "sweep/leases/local_count.h"

#include "base/error.h"

namespace seamgrid {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(20);
/// The CPU time that a comparison may take once nothing else is left to do.
constexpr double kLastComparisonSeconds = 0.5;

}  // namespace

LocalCount::LocalCount(const std::vector<PlannedPoint>& points, Options options)
    : options_(std::move(options)),
      taker_{.cores = static_cast<uint32_t>(options_.threads), .is_in_process = true},
      workers_({options_.threads, options_.low_priority, true,
                [this](double seconds) { return seconds > kLastComparisonSeconds && !has_more_to_deal_; }}) {
  for (RunTag run = 0; run < points.size(); ++run) {
    const auto device = std::make_shared<DeviceTables>();
    device->device = points[run].shots.value().device;
    points_.push_back({{}, std::make_shared<const PlannedPoint>(points[run]), device});
    dealer_.add_run(run, {points[run]});
    if (!points[run].split) counted_[run] = dealer_.points_of(run).at(0);
    if (!is_done(run)) taker_.runs.insert(run);
  }
  try {
    dealing_ = std::jthread([this](const std::stop_token& stop) { deal_until_over(stop); });
  } catch (const std::system_error& error) {
    throw Error("can't start a thread to count shots: {}", error.what());
  }
}

bool LocalCount::is_done(RunTag point) const {
  return counted_.contains(point) ? counted_.at(point)->is_done() : dealer_.splits().is_done(point);
}

void LocalCount::take_results() {
  for (const RangeResult& result : workers_.take_results()) {
    dealer_.on_result(taker_.node, result);
    if (is_done(result.lease.run) && taker_.runs.erase(result.lease.run) != 0)
      points_[result.lease.run].device.reset();
  }
  workers_.keep_only([&](RunTag run) { return taker_.runs.contains(run); });
}

void LocalCount::deal_until_over(const std::stop_token& stop) {
  const Time end = options_.seconds ? start_ + from_seconds(*options_.seconds) : Time::max();
  for (; !stop.stop_requested() && !options_.is_interrupted() && Clock::now() < end;
       workers_.await_result(kLookEvery)) {
    const std::lock_guard lock(mutex_);
    take_results();
    if (taker_.runs.empty()) break;
    const Time now = Clock::now();
    for (const RangeLease& lease : dealer_.deal(taker_, {}, now))
      workers_.add({lease, points_[lease.run].point, points_[lease.run].device});
    has_more_to_deal_ =
        std::ranges::any_of(counted_, [&](const auto& each) { return each.second->wants_lease(now); });
  }
  has_more_to_deal_ = false;
  workers_.finish();
  const std::lock_guard lock(mutex_);
  take_results();
  ended_at_ = Clock::now();
  ended_.notify_all();
}

bool LocalCount::wait(Duration time) {
  std::unique_lock lock(mutex_);
  return ended_.wait_for(lock, time, [&] { return ended_at_.has_value(); });
}

LocalCount::Progress LocalCount::progress() const {
  const std::lock_guard lock(mutex_);
  Progress progress{.points_done = points_.size() - taker_.runs.size(),
                    .seconds = to_seconds(ended_at_.value_or(Clock::now()) - start_)};
  for (RunTag run = 0; run < points_.size(); ++run)
    progress.counts.push_back(counted_.contains(run) ? counted_.at(run)->count()
                                                     : dealer_.splits().count(run, 0));
  double spent = 0;
  double left = 0;
  for (const auto& [run, point] : counted_) {
    spent += progress.counts[run].tally.seconds;
    if (!point->is_done()) left += point->shots_left() * point->seconds_per_shot();
  }
  progress.seconds_left = std::clamp(options_.seconds.value_or(INFINITY) - progress.seconds, 0.0,
                                     spent == 0 ? INFINITY : left / spent * progress.seconds);
  return progress;
}

}  // namespace seamgrid
