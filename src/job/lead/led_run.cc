#include "job/lead/led_run.h"

#include <cmath>

#include "job/lead/policy.h"

namespace seamgrid {
namespace {

/// Its streams have been corrected up to `reached`, and go on at that share of their clocks.
double seconds_left(const PlannedRun& run, const PlannedRun::Point& point, const Tally& tally, double elapsed,
                    double reached) {
  static const ShotSource kNoShots{.key = NoiseKey("")};
  PrefixCount count(kNoShots, point.stop_rules, point.earlier, 0);
  count.add_counted(tally);
  if (count.is_done()) return 0;
  const double by_rules =
      tally.shots == 0 ? INFINITY : count.shots_left() / static_cast<double>(tally.shots) * elapsed;
  const double end = std::min(run.plan.seconds.value_or(INFINITY), point.stop_s.value_or(INFINITY));
  const double by_clock = reached >= elapsed ? end - elapsed
                          : reached > 0      ? (end - reached) * elapsed / reached
                                             : INFINITY;
  return std::max(0.0, std::min(by_rules, by_clock));
}

}  // namespace

LedRun::LedRun(std::shared_ptr<const PlannedRun> planned, RangeDealer& dealer)
    : planned_(std::move(planned)), dealer_(dealer), told_(planned_->points.size()) {
  counts_.progress.points.resize(planned_->points.size());
  counts_.progress.led_seconds = 0;
  dealer.add_run(planned_->tag, planned_->points);
  unlogged_ = dealer.points_of(planned_->tag);
}

void LedRun::note_time(Duration since_start, bool can_deal) {
  const double seconds = seconds_.emplace(std::max(0.0, to_seconds(since_start)));
  const auto before = std::exchange(noted_seconds_, can_deal ? seconds_ : std::nullopt);
  if (can_deal && before) {
    const double gained = std::min(seconds - *before, to_seconds(JobPolicy::kLongestCharge));
    const double led = std::max(led_seconds() + gained, std::exchange(older_led_seconds_, 0));
    counts_.progress.led_seconds = std::max(led_seconds(), std::min(led, seconds));
  }
  if (!is_out_of_time() || std::exchange(is_closed_, true)) return;
  for (const auto& [index, point] : unlogged_) point->close();
}

bool LedRun::is_out_of_time(Duration by) const {
  return planned_->plan.seconds && led_seconds() >= *planned_->plan.seconds + to_seconds(by);
}

void LedRun::on_changes(const VisitReply::Run& changes) {
  for (const StreamSighting& stream : changes.streams) counts_.add(stream);
  const ProgressNews& saved = changes.progress;
  if (saved.point_count > told_.size()) throw Error("its progress has more points than the plan");
  PointProgress total;
  for (const uint32_t index : saved.apply_to(counts_.progress)) {
    const PointProgress& point = saved.points.at(index);
    total = {total.shots + point.shots, 0, std::max(total.seconds_left, point.seconds_left)};
    if (planned_->points[index].split && point.unlogged.size() != 0)
      dealer_.splits().adopt(planned_->tag, index, unpack<RangeCount>(point.unlogged.view()));
    if (unlogged_.contains(index) && point.unlogged.size() != 0)
      unlogged_.at(index)->adopt(unpack<RangeCount>(point.unlogged.view()));
  }
  if (saved.times.led_seconds || total.shots == 0) return;
  const std::optional<double>& seconds = planned_->plan.seconds;
  older_led_seconds_ = std::max(older_led_seconds_, seconds ? *seconds - total.seconds_left : INFINITY);
}

void LedRun::add_cpu_seconds(double of_servers, double of_generators, double share) {
  counts_.progress.charged_cpu_seconds += share * (of_servers + of_generators);
  if (seconds_.value_or(0) == 0) return;
  counts_.progress.server_cpu_seconds += of_servers;
  counts_.progress.generator_cpu_seconds += of_generators;
}

std::map<uint32_t, double> LedRun::reach_of_late_points() const {
  std::map<uint32_t, double> reach;
  const Time now = Time() + from_seconds(seconds_.value_or(0));
  for (const auto& [index, stream] : counts_.streams) {
    if (stream.cursor.done || index >= planned_->whole_streams) continue;
    const StreamPlan& plan = planned_->streams[index].plan;
    const std::vector<StreamSizes>& sizes = planned_->plan.sizes;
    const std::optional<RoundClock> clock = plan.clock(Time());
    const Round due = clock ? clock->due_by(now - LeadPolicy::kCursorsAge - planned_->stagger(index)) : 0;
    if (due <= stream.round ||
        due - stream.round <= (sizes.empty() ? 0 : sizes[planned_->entry_of[index]].window_rounds))
      continue;
    const double seconds = stream.round == 0 ? 0 : to_seconds(clock->due(stream.round - 1) - Time());
    double& least = reach.try_emplace(planned_->places[index].point, seconds).first->second;
    least = std::min(least, seconds);
  }
  return reach;
}

size_t LedRun::unfinished_streams() const {
  const auto is_done = [](const auto& stream) { return stream.second.cursor.done; };
  return planned_->streams.size() -
         std::min<size_t>(planned_->streams.size(), std::ranges::count_if(counts_.streams, is_done));
}

Round LedRun::backlog_by_cursors(size_t fed_streams) const {
  const Duration age = from_seconds(seconds_.value_or(0)) - LeadPolicy::kCursorsAge;
  struct Sums {
    Round due = 0;
    Round read = 0;
    Round counted = 0;  ///< That has the streams whose replicas are all away.
  };
  std::map<uint32_t, Sums> by_point;
  for (uint32_t index = 0; index < planned_->streams.size(); ++index) {
    const auto seen = counts_.streams.find(index);
    const StreamSighting stream = seen != counts_.streams.end() ? seen->second : StreamSighting();
    if (index >= planned_->whole_streams) continue;
    const PointProgress& point = counts_.progress.points[planned_->places[index].point];
    Sums& sums = by_point[planned_->places[index].point];
    const StreamPlan& plan = planned_->streams[index].plan;
    const UsersRounds users = plan.users_rounds();
    sums.due += users(
        std::max(stream.round, stream.cursor.done ? 0 : planned_->rounds_due(index, age, point.errors)));
    sums.read += users(stream.round);
    sums.counted = users(point.shots * plan.shot_length);
  }
  Round backlog = 0;
  for (const auto& [point, sums] : by_point)
    backlog += sums.due - std::min(sums.due, std::max(sums.read, sums.counted));
  return unfinished_streams() > fed_streams ? backlog : 0;
}

void LedRun::count() {
  ++countings_;
  const double elapsed = seconds_.value_or(0);
  const std::map<uint32_t, double> reach = reach_of_late_points();
  ranges_cpu_seconds_ = 0;
  std::vector<PointProgress>& points = counts_.progress.points;
  SG_CHECK(points.size() == told_.size());
  const std::vector<Tally> logged = counts_.logged_tallies(*planned_);
  for (uint32_t i = 0; i < points.size(); ++i) {
    const PlannedRun::Point& point = planned_->points[i];
    if (point.split) {
      const RangeCount count = dealer_.splits().count(planned_->tag, i);
      const double by_clock = std::max(0.0, planned_->plan.seconds.value_or(INFINITY) - led_seconds());
      const SplitTally of_successor = count.of_successor.value_or(SplitTally());
      // An estimate's time includes that of the job's earlier runs.
      const double earlier = point.split->tally().seconds + point.outdated.seconds;
      ranges_cpu_seconds_ += std::max(0.0, count.split->seconds + of_successor.seconds - earlier);
      points[i] = {.seconds_left = std::min(by_clock, dealer_.splits().seconds_left(planned_->tag, i)),
                   .unlogged = Blob(pack(count)),
                   .split_runs = count.split->finished + of_successor.finished};
    } else if (point.shots) {
      const RangeCount count = unlogged_.at(i)->count();
      ranges_cpu_seconds_ += count.effort.cpu_seconds;
      points[i] = {count.tally.shots, count.tally.errors,
                   seconds_left(*planned_, point, count.tally, led_seconds(), led_seconds()),
                   Blob(pack(count))};
    } else {
      points[i] = {
          logged[i].shots,
          logged[i].errors,
          seconds_left(*planned_, point, logged[i], elapsed, reach.contains(i) ? reach.at(i) : elapsed),
          {},
          Blob(pack(logged[i]))};
    }
    note_change(i);
  }
}

void LedRun::note_pace(RunPace pace) {
  JobProgress& progress = counts_.progress;
  if (seconds_.value_or(0) == 0) return;
  readings_.push_back({*seconds_, pace.core_seconds = core_seconds()});
  if (readings_.size() > LeadPolicy::kCountsForCores + 1) readings_.pop_front();
  const auto& [first, last] = std::tie(readings_.front(), readings_.back());
  const double used = last.core_seconds - first.core_seconds;
  pace.cores = last.seconds > first.seconds ? used / (last.seconds - first.seconds) : progress.pace.cores;
  pace.seconds_left = progress.total().seconds_left;
  progress.pace = std::move(pace);
}

void LedRun::note_change(uint32_t index) {
  const PointProgress& point = counts_.progress.points[index];
  Told& told = told_[index];
  const auto [least, most] = std::minmax(told.seconds_left, point.seconds_left);
  if (told.counting == 0 || told.shots != point.shots || told.unlogged != point.unlogged ||
      least < (1 - LeadPolicy::kChangeOfTimeLeft) * most)
    told = {countings_, point.shots, point.seconds_left, point.unlogged};
}

bool LedRun::has_finished() const {
  const auto is_over = [&](const auto& point) {
    return point.second->is_done() || (is_out_of_time() && !point.second->awaits_leases());
  };
  return (is_out_of_time(LeadPolicy::kWaitForLastLeases) || std::ranges::all_of(unlogged_, is_over)) &&
         (is_out_of_time() || dealer_.splits().is_done(planned_->tag)) && counts_.all_streams_done(*planned_);
}

}  // namespace seamgrid
