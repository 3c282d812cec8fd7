#include "job/run_share.h"

#include "job/policy.h"

namespace seamgrid {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(50);

}  // namespace

RunShare::RunShare(std::shared_ptr<const PlannedRun> run, std::shared_ptr<const RunDevices> devices,
                   Client& client, SharedThreads& threads)
    : run_(std::move(run)),
      devices_(std::move(devices)),
      client_(client),
      workers_(&threads.streams),
      sampler_(
          {},
          [before = cpu_seconds_of(CLOCK_PROCESS_CPUTIME_ID)] {
            return cpu_seconds_of(CLOCK_PROCESS_CPUTIME_ID) - before;
          },
          &threads.reference),
      ticker_(&threads.ticks) {
  for (const PlannedRun::Point& point : run_->points) {
    PointCounts& counts = *errors_.emplace_back(std::make_shared<PointCounts>());
    counts.errors = counts.earlier_errors = point.earlier.errors;
    checkers_points_.push_back(std::make_shared<PointCounts>());
  }
  stream_counts_.resize(run_->points.size());
  for (const PlannedRun::StreamPlace& place : run_->places) ++stream_counts_[place.point];
  error_shares_.assign(run_->points.size(), ErrorShare(Clock::now()));
  ticker_.post([this] { tick(); });
}

RunShare::~RunShare() {
  ticker_.stop();
  workers_.stop();
  for (const auto& [index, stream] : streams_) stream->drop();
}

void RunShare::start(Time time) {
  std::unique_lock lock(mutex_);
  const std::optional<double>& seconds = run_->plan.seconds;
  const auto before = std::exchange(
      clock_,
      JobStream::RunClock{time, seconds ? std::optional(time + from_seconds(*seconds)) : std::nullopt});
  lock.unlock();
  if (before && before->start != time) let_go();
}

void RunShare::let_go() {
  const std::lock_guard lock(mutex_);
  for (const auto& [index, stream] : streams_) leaving_.insert(index);
}

void RunShare::on_progress(const JobProgress& progress) {
  const std::lock_guard lock(mutex_);
  for (size_t i = 0; i < std::min(errors_.size(), progress.points.size()); ++i) {
    errors_[i]->errors =
        std::max(errors_[i]->errors.load(), run_->points[i].earlier.errors + progress.points[i].errors);
  }
  if (progress.led_seconds <= last_word_.led_seconds &&
      progress.server_cpu_seconds <= last_word_.server_cpu_seconds)
    return;
  last_word_.merge({.server_cpu_seconds = progress.server_cpu_seconds, .led_seconds = progress.led_seconds});
  heard_at_ = Clock::now();
  for (ErrorShare& share : error_shares_) share.on_word(heard_at_);
}

bool RunShare::lacks_counts(Time now) const {
  const std::lock_guard lock(mutex_);
  return clock_ && now > std::max(heard_at_, clock_->start) + 2 * JobPolicy::kCountEvery &&
         std::ranges::any_of(streams_,
                             [](const auto& each) { return each.second->errors_left().has_value(); });
}

std::map<uint32_t, Leeway> RunShare::leeways(Time now) {
  std::map<uint32_t, size_t> here;
  for (const auto& [index, stream] : streams_) ++here[run_->places[index].point];
  std::map<uint32_t, Leeway> found;
  for (const auto& [index, stream] : streams_) {
    const uint32_t point = run_->places[index].point;
    const std::optional<uint64_t> left = stream->errors_left();
    if (!left) continue;
    ErrorShare& share = error_shares_[point];
    // The lead has no counts to tell before the start.
    if (!clock_ || now < clock_->start) share.on_word(now);
    share.on_errors(checkers_points_[point]->errors, now);
    found[index] = share.leeway(*left, here[point], stream_counts_[point], now);
  }
  return found;
}

void RunShare::count_own_errors(uint32_t index, uint64_t errors) {
  uint64_t& known = streams_errors_[index];
  if (errors <= known) return;
  const uint32_t point = run_->places[index].point;
  const uint64_t own = points_errors_[point] += errors - std::exchange(known, errors);
  errors_[point]->errors = std::max(errors_[point]->errors.load(), run_->points[point].earlier.errors + own);
}

void RunShare::bid(const StreamRecord& stream, Time last_heard) {
  const uint32_t index = stream.job_stream;
  const auto [point, device] = run_->places.at(index);
  StreamPlan plan = run_->streams[index].plan;
  plan.device = (*devices_)[device];
  plan.point = errors_[point];
  plan.resumable = true;
  const std::lock_guard lock(mutex_);
  if (streams_.contains(index)) return;
  const Duration timeout = bid_timeouts_[index] = JobPolicy::kBidTimeout.after(bid_timeouts_[index]);
  const auto open =
      [this, stream, timeout, model = std::shared_ptr<const Model>(plan.device, &plan.device->model)](
          std::function<void()> on_readable, const std::function<void(Round)>& on_acknowledged) {
        return client_.take_over(stream, model, std::move(on_readable), on_acknowledged, timeout);
      };
  const auto vacant_since = clock_ ? std::optional(std::max(last_heard, clock_->start)) : std::nullopt;
  streams_[index] = std::make_shared<JobStream>(stream.name, std::move(plan), checkers_points_[point],
                                                vacant_since, open, workers_);
}

Round RunShare::backlog(uint32_t stream, Round cursor, Time now) const {
  const StreamPlan& plan = run_->streams.at(stream).plan;
  const Windowing& windowing = (*devices_)[run_->places[stream].device]->model.windowing();
  const Round window = windowing.core == 0 ? plan.shot_length : windowing.core + windowing.buffer;
  const std::lock_guard lock(mutex_);
  const std::optional<RoundClock> clock = clock_ ? plan.clock(clock_->start) : std::nullopt;
  const Round due = clock ? clock->due_by(now - JobPolicy::kBehindBy) : 0;
  return due - std::min(due, cursor + window);
}

double RunShare::least_age(uint32_t stream, Round cursor) const {
  const StreamPlan& plan = run_->streams.at(stream).plan;
  const std::optional<RoundClock> clock = plan.clock(Time());
  // A stream that stops may finish its shot ahead of its clock.
  const Round margin = plan.shot_length == kEndless ? 2 : plan.shot_length + 1;
  if (!clock || cursor < margin) return 0;
  return to_seconds(clock->due(cursor - margin) - Time());
}

std::set<uint32_t> RunShare::not_wanted(Time now) const {
  const std::lock_guard lock(mutex_);
  std::set<uint32_t> indices;
  for (const auto& [index, stream] : streams_) indices.insert(index);
  for (const auto& [index, trouble] : troubles_) {
    if (now < trouble.until) indices.insert(index);
  }
  return indices;
}

std::map<uint32_t, std::string> RunShare::failures() const {
  const std::lock_guard lock(mutex_);
  std::map<uint32_t, std::string> reasons;
  for (const auto& [index, trouble] : troubles_) {
    if (trouble.in_a_row >= JobPolicy::kMostTroubles) reasons[index] = trouble.reason;
  }
  return reasons;
}

uint32_t RunShare::open_streams() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(streams_, [](const auto& stream) { return stream.second->is_open(); });
}

void RunShare::tick() {
  std::unique_lock lock(mutex_);
  const auto streams = streams_;
  const auto clock = clock_;
  const auto allowed = leeways(Clock::now());
  const auto leaving = leaving_;
  lock.unlock();
  for (const auto& [index, stream] : streams) {
    const auto leeway = allowed.contains(index) ? std::optional(allowed.at(index)) : std::nullopt;
    if (leaving.contains(index)) {
      stream->drop();
    } else if (stream->tick(Clock::now(), clock, leeway)) {
      sampler_.add(stream->checker());
    }
    const bool counts = stream->has_started() && run_->streams[index].plan.awaits_errors();
    const uint64_t errors = counts ? stream->checker().deliveries().tally.errors : 0;
    const std::lock_guard held(mutex_);
    if (counts) count_own_errors(index, errors);
    if (troubles_.contains(index) && stream->has_delivered()) troubles_.at(index).in_a_row = 0;
    if (stream->is_over()) on_over(index, stream);
  }
  ticker_.post_at(Clock::now() + kTick, [this] { tick(); });
}

void RunShare::on_over(uint32_t index, const std::shared_ptr<JobStream>& stream) {
  if (stream->has_started()) {
    over_.push_back(stream);
    bid_timeouts_.erase(index);
  }
  if (!stream->trouble().empty()) {
    Trouble& trouble = troubles_[index];
    const Duration rest = JobPolicy::kLeaveAfterTrouble.after(trouble.rest);
    trouble = {stream->trouble(), trouble.in_a_row + 1, rest, Clock::now() + rest};
  }
  leaving_.erase(index);
  streams_.erase(index);
}

}  // namespace seamgrid
